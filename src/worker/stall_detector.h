#pragma once

// Finds the zones in which a running pass makes no progress. Other passes leave them out, so a stalled zone delays
// neither its feeder nor, by occupying one thread after another, later snapshots (journal/timing-mechanisms.md).

#include <atomic>
#include <list>
#include <optional>

#include "cluster/scheduling.h"
#include "grid/plan_view.h"

namespace gridse::protocol {

class StallDetector {
 public:
  // The zone that a compute task is estimating.
  using CurrentZone = std::atomic<std::optional<Id>>;

  // `on_change` runs whenever a stall has begun or ended.
  StallDetector(Environment& environment, Callback on_change)
      : on_change_(std::move(on_change)), trigger_(environment, [this] { sample_tasks(); }) {}

  // The task is sampled until it releases the result.
  std::shared_ptr<CurrentZone> track_task();
  // In ascending order. If `is_urgent`, there is no time to confirm a stall, so a much shorter one counts.
  [[nodiscard]] std::vector<Id> list_stalled_zones(const grid::PlanView& plan, bool is_urgent) const;

 private:
  struct TrackedTask {
    std::weak_ptr<const CurrentZone> current_zone;
    std::optional<Id> sampled_zone_id;
    int unchanged_count = 0;
  };

  void sample_tasks();

  Callback on_change_;
  Trigger trigger_;
  std::list<TrackedTask> tasks_;
  std::set<Id> stalled_zone_ids_;
  // Includes the stalled ones.
  std::set<Id> slow_zone_ids_;
};

}  // namespace gridse::protocol
