#pragma once

// The zones of one feeder's plan, or of the plans of a group, without a copy. The plans must outlive the view.

#include <functional>

#include "grid/plan.h"

namespace gridse::grid {

struct PlanView {
  // NOLINTNEXTLINE(*-explicit-*): every function of a view also takes a plan.
  PlanView(const FeederPlan& plan) : id(plan.id), zones(plan.zones.begin(), plan.zones.end()) {}

  void append_zones(const PlanView& member) { zones.insert(zones.end(), member.zones.begin(), member.zones.end()); }
  [[nodiscard]] FeederPlan copy_plan() const { return {id, {zones.begin(), zones.end()}}; }

  Id id;
  std::vector<std::reference_wrapper<const ZonePlan>> zones;
};

}  // namespace gridse::grid
