#include "api/settings_status.h"

#include <fmt/format.h>

#include "protocol/retention.h"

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
          "{0} keeps the retention {1}, because the {2} in its cluster.toml is a copy of the site's value. Set "
          "retention to {1} there and in the site's file, or delete site_retention to apply {2}",
          name, format_retention(own_retention),
          format_retention(protocol::Duration(report->second.ignored_retention_ms()))));
    }
  }
}

}  // namespace

Json describe_retention(const protocol::ClusterDescription& cluster, const protocol::RetentionSettings& settings) {
  Json json = {{"effective", format_retention(compute_cluster_retention(settings, cluster))}};
  for (const std::string& name : cluster.get_node_names(protocol::NodeRole::kCoordinator)) {
    json["coordinators"][name] = format_retention(get_coordinator_retention(settings, name));
  }
  return json;
}

std::vector<std::string> list_setting_warnings(const protocol::ClusterDescription& cluster,
                                               const ClusterStatus& status) {
  std::vector<std::string> warnings;
  if (status.retention) {
    add_retention_warnings(cluster, status, *status.retention, warnings);
  }
  return warnings;
}

}  // namespace gridse::api
