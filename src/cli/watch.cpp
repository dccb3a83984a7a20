#include "client/watch.h"

#include "cli/client_options.h"

namespace gridse::cli {
namespace {

void configure_watch(CLI::App& command) {
  const auto cluster_file = std::make_shared<std::filesystem::path>();
  const auto options = std::make_shared<client::WatchOptions>();
  command.add_option("--cluster", *cluster_file, "The cluster's cluster.json")->required();
  add_time_option(command, "--after", options->after_ms, "Resume after this time. Default: the newest outcome");
  command.add_option("--snapshots", options->snapshot_count, "Stop after this many snapshots")
      ->check(CLI::PositiveNumber);
  add_selection_options(command, options->selection);
  command.callback([=] {
    client::ClusterClient cluster(*cluster_file, std::chrono::seconds(10));
    client::watch_cluster(cluster, *options);
  });
}

const SubcommandRegistration kWatchCommand("watch", "Print each snapshot's outcome and each alarm as they occur",
                                           configure_watch);

}  // namespace
}  // namespace gridse::cli
