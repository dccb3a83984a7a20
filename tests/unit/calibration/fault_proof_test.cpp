#include "calibration/fault_proof.h"

#include <gtest/gtest.h>

#include <set>

#include "estimation/rows/circuit.h"

namespace gridse::calibration {
namespace {

TEST(TieInjections, HaveVariablesWithUniqueKeys) {
  constexpr int kTieCount = 3;
  grid::FeederPlan plan;
  // The lowest valid IDs are in use.
  Id id = kAuxiliaryId;
  plan.zones.resize(2);
  for (grid::ZonePlan& zone : plan.zones) {
    zone.buses.push_back({.id = ++id, .is_energized = true});
    zone.owned_bus_count = 1;
    zone.nodes.push_back({id, 0, 20e3});
    zone.appliances.push_back({++id, grid::ApplianceKind::kLoad, 0, true});
    zone.appliances.push_back({++id, grid::ApplianceKind::kLoad, 0, true});
    zone.branches.resize(kTieCount);
    for (grid::PlanBranch& tie : zone.branches) {
      tie.id = ++id;
      tie.ends[0].bus = 0;
    }
  }

  const grid::FeederPlan extended_plan = add_tie_injections(plan);

  std::set<std::uint64_t> keys;
  for (const grid::ZonePlan& zone : extended_plan.zones) {
    const estimation::Circuit circuit(zone, std::vector<float>(zone.branches.size(), 1));
    for (const estimation::Variable& variable : circuit.variables) keys.insert(variable.get_key());
  }
  // The bus has a voltage. The second load and each tie have a terminal with a voltage and a current.
  EXPECT_EQ(keys.size(), plan.zones.size() * (1 + (2 * (1 + kTieCount))));
}

}  // namespace
}  // namespace gridse::calibration
