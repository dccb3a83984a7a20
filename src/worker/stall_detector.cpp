#include "worker/stall_detector.h"

namespace gridse::protocol {
namespace {

// Samples are counted instead of timed, so that a pause of the whole process is no stall.
constexpr Duration kSampleInterval{25};
constexpr int kStalledSampleCount = 16;
// With the first sample, that takes half of the time from the input cutoff to the factor cutoff.
constexpr int kSlowSampleCount = 2;

}  // namespace

std::shared_ptr<StallDetector::CurrentZone> StallDetector::track_task() {
  auto current_zone = std::make_shared<CurrentZone>();
  tasks_.push_back({current_zone});
  trigger_.schedule_run(kSampleInterval);
  return current_zone;
}

std::vector<Id> StallDetector::list_stalled_zones(const grid::PlanView& plan, bool is_urgent) const {
  std::vector<Id> zone_ids;
  for (const Id zone_id : is_urgent ? slow_zone_ids_ : stalled_zone_ids_) {
    if (std::ranges::count(plan.zones, zone_id, &grid::ZonePlan::id) > 0) {
      zone_ids.push_back(zone_id);
    }
  }
  return zone_ids;
}

void StallDetector::sample_tasks() {
  std::set<Id> stalled_zone_ids;
  std::set<Id> slow_zone_ids;
  for (TrackedTask& task : tasks_) {
    const std::shared_ptr<const CurrentZone> current_zone = task.current_zone.lock();
    const std::optional<Id> zone_id = current_zone ? current_zone->load() : std::nullopt;
    task.unchanged_count = std::exchange(task.sampled_zone_id, zone_id) == zone_id ? task.unchanged_count + 1 : 0;
    if (zone_id && task.unchanged_count >= kSlowSampleCount) {
      slow_zone_ids.insert(*zone_id);
    }
    if (zone_id && task.unchanged_count >= kStalledSampleCount) {
      stalled_zone_ids.insert(*zone_id);
    }
  }
  std::erase_if(tasks_, [](const TrackedTask& task) { return task.current_zone.expired(); });
  if (!tasks_.empty() || !slow_zone_ids.empty()) {
    trigger_.schedule_run(kSampleInterval);
  }
  const bool have_slow_zones_changed = std::exchange(slow_zone_ids_, slow_zone_ids) != slow_zone_ids;
  if (std::exchange(stalled_zone_ids_, stalled_zone_ids) != stalled_zone_ids || have_slow_zones_changed) {
    on_change_();
  }
}

}  // namespace gridse::protocol
