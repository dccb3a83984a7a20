#include <thread>

#include "api/status_text.h"
#include "cli/subcommand.h"
#include "client/cluster_client.h"
#include "protocol/reader/read_error.h"

namespace gridse::cli {
namespace {

constexpr std::chrono::seconds kStatusTimeout{5};
constexpr std::chrono::milliseconds kPollInterval{250};

struct StatusArguments {
  std::filesystem::path cluster_file;
  bool prints_json = false;
  unsigned wait_s = 0;
};

// Returns the first healthy status, or the last one when `wait` has passed.
api::Json poll_status(client::ClusterClient& client, std::chrono::seconds wait) {
  const auto deadline = std::chrono::steady_clock::now() + wait;
  for (; std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(kPollInterval)) {
    try {
      if (api::Json status = client.fetch_json("/v1/status"); status.at("healthy")) {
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
  const api::Json status = poll_status(client, std::chrono::seconds(arguments.wait_s));
  fmt::print("{}", arguments.prints_json ? status.dump(2) + '\n' : api::format_status_text(status));
  if (!status.at("healthy")) {
    throw CLI::RuntimeError(1);
  }
}

void configure_status(CLI::App& command) {
  const auto arguments = std::make_shared<StatusArguments>();
  command.add_option("--cluster", arguments->cluster_file, "The cluster's cluster.json")->required();
  command.add_flag("--json", arguments->prints_json, "Print JSON, with the feeders of each worker");
  command.add_option("--wait-s", arguments->wait_s, "Wait up to this many seconds until the cluster is healthy");
  command.footer("Exits with 1 unless the cluster is healthy: every node is ready, so any one machine may be stopped.");
  command.callback([arguments] { print_status(*arguments); });
}

const SubcommandRegistration kRegistration("status", "Show a cluster's nodes, placement and redundancy",
                                           configure_status);

}  // namespace
}  // namespace gridse::cli
