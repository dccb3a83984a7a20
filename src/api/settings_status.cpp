#include "api/settings_status.h"

#include <fmt/ranges.h>

#include <map>
#include <ranges>

#include "cluster/retention.h"

namespace gridse::api {
namespace {

using protocol::ClusterStatus;
using protocol::format_retention;

void add_retention_warnings(const protocol::ClusterDescription& cluster, const ClusterStatus& status,
                            const protocol::RetentionSettings& settings, std::vector<std::string>& warnings) {
  const protocol::Retention retention = compute_cluster_retention(settings, cluster);
  for (const std::string& name : cluster.get_node_names(protocol::NodeRole::kCoordinator)) {
    const protocol::Retention own_retention = get_coordinator_retention(settings, name);
    if (own_retention != retention) {
      warnings.push_back(fmt::format("{} has the retention {}, but the longest of all coordinators applies: {}", name,
                                     format_retention(own_retention), format_retention(retention)));
    }
    if (const auto report = status.reports.find(name);
        report != status.reports.end() && report->second.has_ignored_retention_ms()) {
      warnings.push_back(fmt::format(
          "{0} keeps the retention {1}, because the {2} in its cluster.toml may be an outdated copy. "
          "Set retention to {1} there and in the site's file, or add retention_confirmation = \"{3}\" below it to "
          "delete the estimates older than {2}; then restart {0}",
          name, format_retention(own_retention),
          format_retention(protocol::Duration(report->second.ignored_retention_ms())), settings.confirmation()));
    }
  }
}

// One warning per differing pair of values, because a cluster may have hundreds of gateways.
void add_aggregate_warnings(const ClusterStatus& status, const protocol::AggregateSettings& settings,
                            std::vector<std::string>& warnings) {
  const auto format_values = [](const auto& values) {
    return fmt::format("aggregate_interval = \"{}\" and aggregate_retention = \"{}\"",
                       format_retention(protocol::Duration(values.interval_ms())),
                       format_retention(protocol::decode_retention(values.retention_ms())));
  };
  std::map<std::string, std::vector<std::string>> gateways_by_values;
  for (const auto& [name, report] : status.reports) {
    if (report.aggregation().interval_ms() > 0) gateways_by_values[format_values(report.aggregation())].push_back(name);
  }
  gateways_by_values.erase(format_values(settings));
  for (const auto& [values, names] : gateways_by_values) {
    warnings.push_back(fmt::format(
        "the cluster keeps {}, but the cluster.toml of {} has {}, and may be an outdated copy. Set the cluster's "
        "values "
        "there and in the site's file, or add aggregate_confirmation = \"{}\" to apply the file's; then restart",
        format_values(settings), fmt::join(names, ", "), values, settings.confirmation()));
  }
}

bool uses_own_telemetry_files(const protocol::NodeReport& report) {
  return !report.telemetry_files_digest().empty() && report.telemetry().files_version() == 0;
}

}  // namespace

Json describe_retention(const protocol::ClusterDescription& cluster, const protocol::RetentionSettings& settings) {
  Json json = {{"effective", format_retention(compute_cluster_retention(settings, cluster))},
               {"confirmation", settings.confirmation()}};
  for (const std::string& name : cluster.get_node_names(protocol::NodeRole::kCoordinator)) {
    json["coordinators"][name] = format_retention(get_coordinator_retention(settings, name));
  }
  return json;
}

Json describe_aggregate_settings(const protocol::AggregateSettings& settings) {
  return {{"interval", format_retention(protocol::Duration(settings.interval_ms()))},
          {"retention", format_retention(protocol::decode_retention(settings.retention_ms()))},
          {"confirmation", settings.confirmation()}};
}

void add_setting_digests(const protocol::NodeReport& report, Json& node) {
  if (report.has_tokens()) {
    node["token_fingerprints"] = {{"current", report.tokens().current_fingerprints()},
                                  {"previous", report.tokens().previous_fingerprints()},
                                  {"revocation_count", report.tokens().revocation_count()}};
  }
  if (report.has_consensus()) {
    node["disks_never_restored"] = report.consensus().are_disks_never_restored();
  }
  if (report.has_telemetry()) {
    node["telemetry_version"] = report.telemetry().files_version();
  }
  if (uses_own_telemetry_files(report)) {
    node["telemetry_sha256"] = encode_hex(report.telemetry_files_digest());
  }
}

std::vector<std::string> list_setting_warnings(const protocol::ClusterDescription& cluster,
                                               const ClusterStatus& status) {
  std::vector<std::string> warnings;
  if (status.retention) {
    add_retention_warnings(cluster, status, *status.retention, warnings);
  }
  if (status.aggregate_settings) {
    add_aggregate_warnings(status, *status.aggregate_settings, warnings);
  }
  std::map<bool, std::string> members_by_declaration;
  std::map<Digest, std::string> gateways_by_digest;
  for (const auto& [name, report] : status.reports) {
    if (report.has_consensus()) {
      members_by_declaration.emplace(report.consensus().are_disks_never_restored(), name);
    }
    if (protocol::Duration(report.round_trip_ms()) > cluster.round_trip + protocol::kHedgeDelay) {
      warnings.push_back(
          fmt::format("{} has a round trip of {} ms to a store, but the timeouts allow for {} ms; set round_trip_ms in "
                      "cluster.toml",
                      name, report.round_trip_ms(), cluster.round_trip.count()));
    }
    if (uses_own_telemetry_files(report)) {
      gateways_by_digest.emplace(report.telemetry_files_digest(), name);
    }
  }
  if (members_by_declaration.size() > 1) {
    warnings.push_back(
        fmt::format("{} runs with disks_never_restored, but {} without; set one value in every cluster.toml",
                    members_by_declaration.at(true), members_by_declaration.at(false)));
  }
  if (gateways_by_digest.size() > 1) {
    warnings.push_back(
        fmt::format("{} run with different telemetry files; activate the current ones with `gridse points activate`",
                    fmt::join(gateways_by_digest | std::views::values, " and ")));
  }
  return warnings;
}

}  // namespace gridse::api
