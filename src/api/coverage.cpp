#include "api/coverage.h"

#include <algorithm>

#include "api/report/selected_zone.h"
#include "cluster/record_codec.h"
#include "results/status_names.h"

namespace gridse::api {
namespace {

constexpr protocol::Duration kCoverageInterval{4000};
// A cluster whose sources send nothing has no problem, so its last estimate does not count for ever.
constexpr protocol::Duration kCoverageTimeout{15'000};

void add_buses(const SelectedZone& zone, protocol::CoverageReport& report) {
  using estimation::BusStatus;
  // Per phase, the first energized conductor stands for its bus.
  for (std::optional<Id> last_id; const grid::PlanNode& node : zone.plan->get_owned_nodes()) {
    const estimation::BusEstimate& bus = zone.get_bus_estimate(node);
    if (bus.status == BusStatus::kDeenergized || std::exchange(last_id, node.id) == node.id) {
      continue;
    }
    report.set_energized_bus_count(report.energized_bus_count() + 1);
    if (bus.status == BusStatus::kStale || bus.status == BusStatus::kUnobservable) {
      ++(*report.mutable_lost_bus_counts())[std::string(bus.status == BusStatus::kStale
                                                            ? results::get_status_name(bus.status)
                                                            : results::get_reason_name(bus.reason))];
    }
  }
}

std::string_view explain_reason(std::string_view name) {
  if (name == "no_voltage_reading") {
    return "; no voltage sensor reaches them, as after a switching has ended the hold of a slow voltmeter";
  }
  if (name == "no_readings") {
    return "; their sensors deliver nothing";
  }
  return name == "stale" ? "; their results miss the deadline" : "";
}

}  // namespace

void CoverageMonitor::record_commit(const protocol::CommitRecord& record) {
  const protocol::Duration time = reader_.environment.get_monotonic_time();
  if (!is_published(record) || is_counting_ || (start_time_ && time - *start_time_ < kCoverageInterval)) {
    return;
  }
  const std::set<Id> area_ids = alarms_.list_evaluated_areas();
  if (area_ids.empty()) {
    return;
  }
  start_time_ = time;
  is_counting_ = true;
  reader_.environment.set_timer(reader_.cluster.period / 4, [this, area_ids, publication = record.last_publication()] {
    const auto count_buses = [this](const protocol::Estimate& estimate) {
      return reader_.bulk_tasks.run_task([estimate] {
        Areas areas;
        for (const SelectedZone& zone : select_zones(estimate, {})) {
          protocol::CoverageReport& report = areas[zone.feeder->area];
          report.set_snapshot_id(estimate.manifest->snapshot_id());
          add_buses(zone, report);
        }
        return areas;
      });
    };
    reader_.estimates.load_estimate(publication, {.area_ids = area_ids})
        .then(count_buses)
        .on_ready([this](const protocol::Future<Areas>& areas) {
          is_counting_ = false;
          if (!areas.get_error()) {
            areas_ = areas.get_value();
            count_time_ = reader_.environment.get_monotonic_time();
          }
        });
  });
}

void CoverageMonitor::fill_report(protocol::NodeReport& report) const {
  if (reader_.environment.get_monotonic_time() - count_time_ <= kCoverageTimeout + reader_.cluster.period) {
    report.mutable_coverage()->insert(areas_.begin(), areas_.end());
  }
}

std::optional<std::string> find_coverage_problem(const protocol::ClusterStatus& status) {
  std::map<Index, protocol::CoverageReport> newest;
  for (const auto& [gateway, report] : status.reports) {
    for (const auto& [area, coverage] : report.coverage()) {
      if (coverage.snapshot_id() > newest[area].snapshot_id()) {
        newest[area] = coverage;
      }
    }
  }
  std::uint64_t bus_count = 0;
  std::uint64_t lost_count = 0;
  std::map<std::string, std::uint64_t> counts_by_reason;
  for (const auto& [area, coverage] : newest) {
    bus_count += coverage.energized_bus_count();
    for (const auto& [reason, count] : coverage.lost_bus_counts()) {
      counts_by_reason[reason] += count;
      lost_count += count;
    }
  }
  if (2 * lost_count <= bus_count) {
    return std::nullopt;
  }
  const auto& [reason, count] =
      *std::ranges::max_element(counts_by_reason, {}, [](const auto& entry) { return entry.second; });
  return fmt::format("{} of {} energized buses have no voltage, {} of them with the reason {}{}", lost_count, bus_count,
                     count, reason, explain_reason(reason));
}

}  // namespace gridse::api
