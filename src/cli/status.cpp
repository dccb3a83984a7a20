#include <thread>

#include "api/status_text.h"
#include "cli/subcommand.h"
#include "client/cluster_client.h"
#include "cluster/read_error.h"
#include "node/site.h"
#include "node/site_comparison.h"

namespace gridse::cli {
namespace {

constexpr std::chrono::seconds kStatusTimeout{5};
constexpr std::chrono::milliseconds kPollInterval{250};

struct StatusArguments {
  std::filesystem::path cluster_file;
  bool prints_json = false;
  bool ignores_telemetry = false;
  unsigned wait_s = 0;

  [[nodiscard]] bool is_healthy(const api::Json& status) const {
    return status.at("healthy") || (ignores_telemetry && status.value("nodes_healthy", false));
  }
};

// Returns the first healthy status, or the last one when wait_s has passed.
api::Json poll_status(client::ClusterClient& client, const StatusArguments& arguments) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(arguments.wait_s);
  for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(kPollInterval)) {
    try {
      if (api::Json status = client.fetch_json("/v1/status"); arguments.is_healthy(status)) {
        return status;
      }
    } catch (const protocol::UnavailableError&) {
      continue;
    }
  }
  return client.fetch_json("/v1/status");
}

void print_status(const StatusArguments& arguments) {
  client::ClusterClient client(arguments.cluster_file, kStatusTimeout);
  api::Json status = poll_status(client, arguments);
  if (const std::filesystem::path site = arguments.cluster_file.parent_path(); node::is_site(site)) {
    std::ranges::copy(node::list_uncopied_token_warnings(site, status), std::back_inserter(status["warnings"]));
  }
  fmt::print("{}", arguments.prints_json ? status.dump(2) + '\n' : api::format_status_text(status));
  if (!arguments.is_healthy(status)) {
    throw CLI::RuntimeError(1);
  }
}

void configure_status(CLI::App& command) {
  const auto arguments = std::make_shared<StatusArguments>();
  command.add_option("--cluster", arguments->cluster_file, "The cluster's cluster.json")->required();
  command.add_flag("--json", arguments->prints_json, "Print JSON, with the feeders of each worker");
  command.add_option("--wait-s", arguments->wait_s, "Wait up to this many seconds until the cluster is healthy");
  command.add_flag("--ignore-telemetry", arguments->ignores_telemetry, "Judge only the nodes, as in a rolling restart");
  command.footer(
      "Exits with 1 unless the cluster is healthy: every node is ready, so any one machine may be stopped, no "
      "estimate is known to be unreadable, and no telemetry source is lost.");
  command.callback([arguments] { print_status(*arguments); });
}

struct AcceptLossArguments {
  std::filesystem::path cluster_file;
  std::int64_t first_snapshot_id = 0;
  std::int64_t last_snapshot_id = 0;
};

void configure_accept_loss(CLI::App& command) {
  const auto arguments = std::make_shared<AcceptLossArguments>();
  command.add_option("--cluster", arguments->cluster_file, "The cluster's cluster.json")->required();
  command.add_option("--from", arguments->first_snapshot_id, "The first snapshot ID, as the status gives it")
      ->required();
  command.add_option("--to", arguments->last_snapshot_id, "The last snapshot ID")->required();
  command.callback([arguments] {
    client::ClusterClient(arguments->cluster_file)
        .send_request({.method = "POST",
                       .target = fmt::format("/v1/status/accepted-losses?from={}&to={}", arguments->first_snapshot_id,
                                             arguments->last_snapshot_id)});
    fmt::print("Unreadable estimates in that range are now a warning in the status. Nothing was deleted.\n");
  });
}

const SubcommandRegistration kAcceptLossCommand("accept-loss", "Stop reporting unreadable estimates as a problem",
                                                configure_accept_loss);
const SubcommandRegistration kStatusCommand("status", "Show a cluster's nodes, placement and redundancy",
                                            configure_status);

}  // namespace
}  // namespace gridse::cli
