#include "api/status_text.h"
#include "cli/subcommand.h"
#include "client/cluster_client.h"

namespace gridse::cli {
namespace {

constexpr std::chrono::seconds kStatusTimeout{5};

struct StatusArguments {
  std::filesystem::path cluster_file;
  bool prints_json = false;
};

void print_status(const StatusArguments& arguments) {
  const api::Json status = client::ClusterClient(arguments.cluster_file, kStatusTimeout).fetch_json("/v1/status");
  fmt::print("{}", arguments.prints_json ? status.dump(2) + '\n' : api::format_status_text(status));
  if (!status.at("healthy")) {
    throw CLI::RuntimeError(1);
  }
}

void configure_status(CLI::App& command) {
  const auto arguments = std::make_shared<StatusArguments>();
  command.add_option("--cluster", arguments->cluster_file, "The cluster's cluster.json")->required();
  command.add_flag("--json", arguments->prints_json, "Print JSON, with the feeders of each worker");
  command.footer("Exits with 1 unless the cluster is healthy.");
  command.callback([arguments] { print_status(*arguments); });
}

const SubcommandRegistration kRegistration("status", "Show a cluster's nodes, placement and redundancy",
                                           configure_status);

}  // namespace
}  // namespace gridse::cli
