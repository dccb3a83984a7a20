#include "coordinator/commit/delivery_monitor.h"

#include <ranges>

#include "cluster/areas.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {

void DeliveryMonitor::record_heartbeat(const std::string& sender, const Heartbeat& heartbeat) {
  if (heartbeat.has_delivery_wait_ms()) {
    reports_[sender] = {environment_.get_monotonic_time(), Duration(heartbeat.delivery_wait_ms()),
                        heartbeat.has_delivery_backlog(), heartbeat.delivered_snapshot_id()};
  }
}

bool DeliveryMonitor::is_current(const Report& report) const {
  return environment_.get_monotonic_time() - report.time <= kFailureTimeout;
}

bool DeliveryMonitor::do_all_gateways_report(const std::function<bool(const Report&)>& predicate) const {
  auto reports =
      reports_ | std::views::values | std::views::filter([this](auto& report) { return is_current(report); });
  return !reports.empty() && std::ranges::all_of(reports, predicate);
}

bool DeliveryMonitor::has_backlog() const { return do_all_gateways_report(&Report::has_backlog); }

bool DeliveryMonitor::has_missed_deadline() const {
  return do_all_gateways_report([this](const Report& report) { return report.wait > cluster_.cutoffs.get_deadline(); });
}

bool DeliveryMonitor::is_undelivered(SnapshotId snapshot_id) const {
  return do_all_gateways_report([=](const Report& report) { return report.delivered_snapshot_id < snapshot_id; });
}

void DeliveryMonitor::add_delivery(const Publication& publication, std::size_t area_count, SnapshotLoad& load) const {
  const std::vector<NodeDescription> gateways = cluster_.get_nodes(NodeRole::kGateway);
  for (Index area = 0; area < area_count; ++area) {
    std::optional<Duration> wait;
    for (const std::size_t gateway : select_area_gateways(gateways, area, cluster_.get_quorums().twin_count)) {
      if (const auto entry = reports_.find(gateways[gateway].name);
          entry != reports_.end() && is_current(entry->second)) {
        wait = std::min(wait.value_or(Duration::max()), entry->second.wait);
      }
    }
    load.delivery_wait = std::max(load.delivery_wait, wait.value_or(Duration(0)));
    if (wait > cluster_.cutoffs.commit) {
      load.late_areas.insert(area);
    }
  }
  if (load.late_areas.size() == area_count) {
    load.late_areas.clear();
  }
  const Duration manifest_time(std::max<std::int64_t>(publication.statistics().manifest_ms(), 0));
  load.delivery_duration = std::max(load.delivery_wait - manifest_time, Duration(0));
}

}  // namespace gridse::protocol
