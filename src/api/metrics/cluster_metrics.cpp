#include "api/metrics/cluster_metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>

#include "api/redundancy_status.h"
#include "api/telemetry_health.h"

namespace gridse::api {
namespace {

// Adds series that share their labels.
struct SeriesWriter {
  void add_gauge(const char* name, const char* help, auto value) const {
    prometheus::BuildGauge().Name(name).Help(help).Register(registry).Add(labels).Set(static_cast<double>(value));
  }
  void add_counter(const char* name, const char* help, std::uint64_t value) const {
    prometheus::BuildCounter().Name(name).Help(help).Register(registry).Add(labels).Increment(
        static_cast<double>(value));
  }

  prometheus::Registry& registry;
  prometheus::Labels labels;
};

void add_available_bytes(const SeriesWriter& writer, std::uint64_t byte_count) {
  writer.add_gauge("gridse_disk_available_bytes", "Free space in the node's data directory.", byte_count);
}

void add_store_series(const SeriesWriter& writer, const protocol::StoreStatus& store,
                      const protocol::ClusterStatus& status) {
  add_available_bytes(writer, store.available_bytes());
  writer.add_gauge("gridse_store_space_low", "Whether the store's disk is nearly full or will be soon.",
                   !store.space_warning().empty());
  writer.add_gauge("gridse_store_writable", "Whether the store's last write succeeded.", store.write_error().empty());
  writer.add_gauge("gridse_store_synchronized", "Whether the store has its copy of every running store's blobs.",
                   is_synchronized(store, status));
  writer.add_counter("gridse_store_corruptions_total", "Corrupt blobs and lost files that the store has found.",
                     store.corrupt_blob_count() + store.lost_file_count());
}

void add_source_series(const SeriesWriter& writer, const SourceHealth& health) {
  const protocol::TelemetryReport::Source& report = health.best_report;
  writer.add_gauge("gridse_telemetry_source_up", "Whether a gateway receives current values from the source.",
                   health.is_receiving());
  writer.add_gauge("gridse_telemetry_connected_gateways", "Gateways that are connected to the source.",
                   health.connected_gateways.size());
  writer.add_gauge("gridse_telemetry_points", "Mapped points of the source.", report.point_count());
  writer.add_gauge("gridse_telemetry_missing_points", "Points without a current value.", report.missing_point_count());
  writer.add_gauge("gridse_telemetry_unknown_switches", "Switch states and taps that are unknown.",
                   report.unknown_switch_count());
  writer.add_gauge("gridse_telemetry_overridden_switches", "Switch states and taps with an operator's override.",
                   report.overridden_switch_count());
  if (report.has_message_age_ms()) {
    writer.add_gauge("gridse_telemetry_message_age_seconds", "The time since the source's last message.",
                     static_cast<double>(report.message_age_ms()) / 1000);
  }
}

void add_report_series(const SeriesWriter& writer, const protocol::NodeReport& report,
                       const protocol::ClusterStatus& status) {
  if (report.has_tls()) {
    writer.add_gauge("gridse_certificate_expiry_timestamp_seconds",
                     "When the node's certificate or a trusted authority expires.", report.tls().expiry_time_s());
  }
  if (report.has_telemetry()) {
    writer.add_gauge("gridse_telemetry_configuration_valid", "Whether the gateway's telemetry files are valid.",
                     report.telemetry().configuration_error().empty());
  }
  if (report.has_store()) {
    add_store_series(writer, report.store(), status);
  }
  if (report.has_consensus()) {
    add_available_bytes(writer, report.consensus().available_bytes());
    writer.add_gauge("gridse_etcd_voting", "Whether the node's etcd member votes and knows a leader.",
                     report.consensus().is_voting());
    writer.add_gauge("gridse_etcd_ready",
                     "Whether the member votes, has the others' database, and has no unacknowledged loss.",
                     report.unready_reason().empty());
  }
}

void add_redundancy_series(prometheus::Registry& registry, const protocol::ClusterDescription& cluster,
                           const protocol::ClusterStatus& status) {
  const Redundancy redundancy = assess_redundancy(cluster, status);
  const SeriesWriter writer{registry};
  writer.add_gauge("gridse_new_estimate_copies", "The copies that a new estimate gets.", redundancy.new_copy_count);
  writer.add_gauge("gridse_unreadable_estimate_ranges",
                   "Time ranges of acknowledged estimates that cannot be read, unless their loss was accepted.",
                   std::ranges::count(list_unreadable_estimates(status), false, &UnreadableRange::is_accepted));
  writer.add_gauge("gridse_unreadable_aggregate_ranges",
                   "Time ranges of aggregates that cannot be read, unless their loss was accepted.",
                   std::ranges::count(list_unreadable_aggregates(status), false, &UnreadableRange::is_accepted));
  int stopped_area_count = 0;
  for (const auto& [name, report] : status.reports) {
    stopped_area_count += report.aggregation().errors_size();
  }
  writer.add_gauge("gridse_aggregation_stopped_areas", "The areas whose aggregation fails, so that nothing expires.",
                   stopped_area_count);
  for (const auto& [is_site, name, cost] : redundancy.losses) {
    for (const auto& [consequence, would_follow] :
         {std::pair("stops_publication", !cost.stopped_roles.empty()), std::pair("loses_data", cost.loses_data),
          std::pair("needs_operator", cost.needs_operator)}) {
      SeriesWriter{registry, {{"domain", is_site ? "site" : "machine"}, {"name", name}, {"consequence", consequence}}}
          .add_gauge("gridse_loss_risk", "Whether the loss of the machine or site would now have the consequence.",
                     would_follow);
    }
  }
}

}  // namespace

std::vector<prometheus::MetricFamily> make_cluster_metrics(const protocol::ClusterDescription& cluster,
                                                           const protocol::ClusterStatus& status, bool is_ready) {
  prometheus::Registry registry;
  const SeriesWriter writer{registry};
  writer.add_gauge("gridse_ready", "Whether a snapshot sent to this gateway now would be published.", is_ready);
  writer.add_gauge("gridse_period_seconds", "The time between snapshots.",
                   std::chrono::duration<double>(cluster.period).count());
  writer.add_gauge("gridse_etcd_quorum", "Whether this gateway reaches a quorum of etcd.", status.heads.has_value());
  if (const std::optional<std::size_t> worker_count = status.count_workers_per_feeder(cluster)) {
    writer.add_gauge("gridse_workers_per_feeder", "The smallest number of live workers that any feeder has.",
                     *worker_count);
  }
  add_redundancy_series(registry, cluster, status);
  if (status.heads && status.heads->topology) {
    const protocol::TopologyRecord& record = status.heads->topology->record;
    writer.add_gauge("gridse_calibration_version", "The topology version of the last calibration change, or 0.",
                     record.calibration_version());
    writer.add_gauge("gridse_calibration_frozen", "Whether an operator has frozen the calibration.",
                     record.is_calibration_frozen());
  }
  for (const protocol::NodeDescription& node : cluster.nodes) {
    const SeriesWriter node_writer{registry, {{"node", node.name}, {"machine", node.machine}}};
    const auto report = status.reports.find(node.name);
    node_writer.add_gauge("gridse_node_up", "Whether a coordinator receives the node's reports.",
                          report != status.reports.end());
    if (report != status.reports.end()) {
      add_report_series(node_writer, report->second, status);
    }
  }
  for (const auto& [name, health] : combine_telemetry_reports(status)) {
    add_source_series({registry, {{"source", name}}}, health);
  }
  return registry.Collect();
}

std::vector<prometheus::MetricFamily> make_calibration_metrics(const protocol::CalibrationProgress& progress) {
  prometheus::Registry registry;
  const SeriesWriter writer{registry};
  writer.add_gauge("gridse_calibration_round_timestamp_seconds",
                   "The newest sample of the last finished calibration round, or 0.",
                   static_cast<double>(progress.finished_snapshot_id()) / 1000);
  writer.add_gauge("gridse_calibration_unfinished_jobs", "Jobs of that round that no worker finished.",
                   progress.unfinished_job_count());
  writer.add_gauge("gridse_calibration_findings", "Findings after that round.", progress.finding_count());
  return registry.Collect();
}

}  // namespace gridse::api
