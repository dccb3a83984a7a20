#include "cli/cluster_request.h"

#include <fmt/format.h>

#include <list>

#include "net/http_client.h"
#include "synthetic/replay/cluster_file.h"

namespace gridse::cli {

std::string fetch_from_cluster(const std::filesystem::path& cluster_file, const std::string& target,
                               std::chrono::seconds timeout) {
  constexpr std::size_t kGatewayLimit = 3;
  synthetic::ClusterAccess access = synthetic::load_cluster_access(cluster_file);
  access.gateway_urls.resize(std::min(access.gateway_urls.size(), kGatewayLimit));
  const net::HttpRequest request{.target = target, .headers = {{"Authorization", "Bearer " + access.token}}};
  const net::HttpClientOptions options{.tls = {.authority = access.certificate_authority}};

  net::EventLoop loop;
  net::SharedBytes body;
  std::vector<std::string> errors;
  std::list<net::HttpClient> clients;
  for (const std::string& url : access.gateway_urls) {
    clients.emplace_back(loop, url, options).send_request(request, timeout, [&, url](const net::HttpResult& result) {
      if (result.response && result.response->status == 200) {
        body = result.response->body;
      } else {
        errors.push_back(fmt::format("{}: {}", url, result.response ? *result.response->body : result.error));
      }
      if (body || errors.size() == clients.size()) {
        loop.stop();
      }
    });
  }
  loop.run();
  if (!body) {
    throw std::runtime_error(fmt::format("GET {} failed:\n  {}", target, fmt::join(errors, "\n  ")));
  }
  return *body;
}

}  // namespace gridse::cli
