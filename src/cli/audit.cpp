#include <fmt/format.h>

#include "cli/subcommand.h"
#include "client/cluster_client.h"

namespace gridse::cli {
namespace {

constexpr std::chrono::seconds kAuditTimeout{60};

struct AuditArguments {
  std::filesystem::path cluster_file;
  std::int64_t snapshot_id = 0;
};

void run_audit(const AuditArguments& arguments) {
  const std::string target = fmt::format("/v1/estimates/{}/audit", arguments.snapshot_id);
  const auto report = client::ClusterClient(arguments.cluster_file, kAuditTimeout).fetch_json(target);
  if (!report.at("confirmed").get<bool>()) {
    throw std::runtime_error(
        fmt::format("snapshot {}: the recomputed results of feeders {} differ from the published ones",
                    arguments.snapshot_id, report.at("mismatched_feeder_ids").dump()));
  }
  fmt::print("snapshot {} confirmed: {} feeders recomputed from {} stored readings have the published bits\n",
             arguments.snapshot_id, report.at("feeder_count").dump(), report.at("reading_count").dump());
}

void configure_audit(CLI::App& command) {
  const auto arguments = std::make_shared<AuditArguments>();
  command.add_option("snapshot_id", arguments->snapshot_id, "The ID of a published snapshot")->required();
  command.add_option("--cluster", arguments->cluster_file, "The cluster's cluster.json")->required();
  command.callback([arguments] { run_audit(*arguments); });
}

const SubcommandRegistration kAuditCommand("audit", "Recompute a published estimate from its stored inputs",
                                           configure_audit);

}  // namespace
}  // namespace gridse::cli
