#include "client/cluster_client.h"

#include <map>
#include <ranges>
#include <set>

#include "cluster/read_error.h"
#include "wire/binary_report.h"

namespace gridse::client {
namespace {

// A slow request goes to no further gateway while so many have it.
constexpr std::size_t kPendingRequestLimit = 3;

bool is_final(const net::HttpResult& result) {
  return result.response && result.response->status < 500 && result.response->status != 408 &&
         result.response->status != 429;
}

std::string describe_problem(const net::HttpResponse& response) {
  const api::Json problem = api::Json::parse(*response.body, nullptr, /*allow_exceptions=*/false);
  return fmt::format("{} (status {})", problem.is_object() ? problem.value("detail", "") : *response.body,
                     response.status);
}

}  // namespace

ClusterClient::ClusterClient(const std::filesystem::path& cluster_file, net::Duration timeout)
    : access_(load_cluster_access(cluster_file)), timeout_(timeout) {}

void ClusterClient::prefer_area_gateways(const std::vector<Id>& area_ids) {
  if (area_ids.empty()) {
    return;
  }
  const api::Json areas = fetch_json("/v1/areas").at("areas");
  if (area_ids.front() < 0 || area_ids.front() >= std::ssize(areas)) {
    throw InputError("--area: expected 0 to {}, got {}", areas.size() - 1, area_ids.front());
  }
  const std::set<std::string> urls = areas[area_ids.front()].at("gateways");
  std::ranges::stable_partition(access_.gateway_urls, [&urls](const std::string& url) { return urls.contains(url); });
  gateways_.clear();
  preferred_gateway_ = 0;
}

net::HttpClient& ClusterClient::find_or_add_gateway(std::size_t index) {
  const net::HttpClientOptions options{.tls = {.authority = access_.certificate_authority}};
  return gateways_.try_emplace(index, loop_, access_.gateway_urls[index], options).first->second;
}

std::string ClusterClient::fetch_body(const std::string& target, std::string_view media_type) {
  return send_request({.target = target, .headers = {{"Accept", std::string(media_type)}}});
}

std::string ClusterClient::send_request(net::HttpRequest request, net::Duration hedge_delay) {
  request.headers.emplace_back("Authorization", "Bearer " + access_.token);
  std::map<std::size_t, net::HttpClient::RequestId> request_ids;  // by gateway
  std::optional<net::HttpResponse> response;
  std::vector<std::string> errors;
  net::Timer hedge_timer(loop_);
  const std::function<void()> send_next_request = [&] {
    if (request_ids.size() == access_.gateway_urls.size() ||
        request_ids.size() - errors.size() == kPendingRequestLimit) {
      return;
    }
    const std::size_t gateway = (preferred_gateway_ + request_ids.size()) % access_.gateway_urls.size();
    hedge_timer.start(hedge_delay, send_next_request);
    request_ids[gateway] =
        find_or_add_gateway(gateway).send_request(request, timeout_, [&, gateway](net::HttpResult result) {
          if (is_final(result)) {
            response = std::move(result.response);
            preferred_gateway_ = gateway;
          } else {
            errors.push_back(fmt::format("{}: {}", access_.gateway_urls[gateway],
                                         result.response ? describe_problem(*result.response) : result.error));
            send_next_request();
          }
          loop_.stop();
        });
  };
  send_next_request();
  while (!response && errors.size() < access_.gateway_urls.size()) {
    loop_.run();
  }
  for (const auto& [gateway, request_id] : request_ids) {
    find_or_add_gateway(gateway).cancel_request(request_id);
  }
  if (!response) {
    throw protocol::UnavailableError(
        fmt::format("{} {} failed:\n  {}", request.method, request.target, fmt::join(errors, "\n  ")));
  }
  if (response->status == 410) {
    throw ExpiredError(describe_problem(*response));
  }
  if (response->status == 401) {
    // Each gateway reads the tokens from its own machine's cluster.toml, so another may accept this one.
    throw api::HttpError(401,
                         fmt::format("{}: {}", access_.gateway_urls[preferred_gateway_], describe_problem(*response)));
  }
  if (response->status != 200) {
    throw api::HttpError(response->status, describe_problem(*response));
  }
  return *response->body;
}

api::Report ClusterClient::fetch_report(const std::string& target) {
  return api::decode_binary_report(fetch_body(target, api::kBinaryMediaType));
}

}  // namespace gridse::client
