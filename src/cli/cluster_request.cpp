#include "cli/cluster_request.h"

#include <fmt/format.h>

#include "synthetic/replay/hedged_client.h"

namespace gridse::cli {

std::string fetch_from_cluster(const std::filesystem::path& cluster_file, const std::string& target,
                               std::chrono::seconds timeout) {
  net::EventLoop loop;
  synthetic::HedgedClient client(loop, synthetic::load_cluster_access(cluster_file), timeout);
  synthetic::CallResult result;
  client.send_request({.target = target}, timeout, [&](const synthetic::CallResult& call_result) {
    result = call_result;
    loop.stop();
  });
  loop.run();
  if (result.status != synthetic::CallStatus::kSucceeded) {
    throw std::runtime_error(fmt::format("GET {} failed: {}", target, result.error));
  }
  return *result.body;
}

}  // namespace gridse::cli
