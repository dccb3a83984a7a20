// Properties of the estimator that need a generated network.

#include <gtest/gtest.h>

#include <map>

#include "estimation/factor_codec.h"
#include "estimation/group_estimator.h"
#include "estimation/linear/panel.h"
#include "estimation/network_estimator.h"
#include "estimation/substation_solver.h"
#include "grid/planning/planner.h"
#include "offline/snapshot_estimator.h"
#include "synthetic/generator/snapshot_generator.h"

namespace gridse::estimation {
namespace {

using Readings = std::vector<std::vector<grid::Reading>>;

struct GeneratedNetwork {
  explicit GeneratedNetwork(const synthetic::GeneratorOptions& options)
      : generator(options), catalog(generator.get_network()), plan(grid::plan_network(generator.get_network())) {}

  Readings generate_readings(std::uint64_t snapshot_index) {
    return plan.split_readings(grid::compute_snapshot_readings(
        catalog, generator.generate_snapshot(snapshot_index).scenario.sensors, grid::UnlistedValues::kDrop));
  }
  [[nodiscard]] NetworkEstimator create_estimator() const { return {plan.get_feeder_plans(), {}, 1}; }

  synthetic::SnapshotGenerator generator;
  grid::SensorCatalog catalog;
  grid::NetworkPlan plan;
};

struct GroupedEstimate {
  std::map<Id, ZoneResult> zones;
  std::size_t factor_byte_count = 0;
};

// With one group per substation.
GroupedEstimate estimate_in_groups(const grid::NetworkPlan& plan, const Readings& readings) {
  std::map<Id, std::pair<std::vector<std::shared_ptr<const GroupEstimator>>, std::vector<grid::Reading>>> inputs;
  for (auto feeder_readings = readings.begin(); const grid::PlannedFeeder& feeder : plan.feeders) {
    auto& [members, group_readings] = inputs[feeder.substation_id];
    members.push_back(std::make_shared<GroupEstimator>(feeder.plan));
    std::ranges::copy(*feeder_readings++, std::back_inserter(group_readings));
  }
  std::vector<GroupEstimator> groups;
  std::vector<std::shared_ptr<const GroupPass>> passes;
  std::deque<BorderFactor> received_factors;
  std::vector<const BorderFactor*> factors;
  GroupedEstimate estimate;
  for (const auto& [id, input] : inputs) {
    const GroupEstimator& group = groups.emplace_back(input.first);
    passes.push_back(group.estimate_zones(input.second, {}));
    const std::string encoded_factor = encode_factor(get_border_factor(*passes.back()));
    estimate.factor_byte_count += encoded_factor.size();
    factors.push_back(&received_factors.emplace_back(decode_factor(encoded_factor)));
  }
  for (std::size_t index = 0; const Correction& correction : solve_substation(factors)) {
    const FeederResult result =
        groups[index].apply_correction(*passes[index], decode_correction(encode_correction(correction)));
    for (const ZoneResult& zone : result.zones) estimate.zones[zone.id] = zone;
    ++index;
  }
  return estimate;
}

struct Differences {
  double magnitude_pu = 0;
  double relative_sigma = 0;
};

Differences compare_with_groups(const synthetic::GeneratorOptions& options) {
  GeneratedNetwork network(options);
  const Readings readings = network.generate_readings(1);
  const std::map<Id, ZoneResult> grouped = estimate_in_groups(network.plan, readings).zones;
  Differences largest;
  for (const FeederResult& feeder : network.create_estimator().estimate(readings)) {
    for (const ZoneResult& zone : feeder.zones) {
      for (auto next = grouped.at(zone.id).buses.begin(); const BusEstimate& expected : zone.buses) {
        const BusEstimate& actual = *next++;
        if (expected.u_sigma_pu == 0 || actual.u_sigma_pu == 0) continue;
        largest.magnitude_pu = std::max(largest.magnitude_pu, std::abs(actual.u_pu - expected.u_pu));
        largest.relative_sigma =
            std::max(largest.relative_sigma, std::abs((actual.u_sigma_pu / expected.u_sigma_pu) - 1));
      }
    }
  }
  EXPECT_GT(largest.magnitude_pu, 0) << "no bus was compared";
  return largest;
}

TEST(GroupEstimator, DefersGrossErrorsThatOnlyOtherGroupsCanCheck) {
  EXPECT_LT(compare_with_groups({.seed = 34, .meshing = synthetic::Meshing::kDense, .gross_error_fraction = 0.02})
                .magnitude_pu,
            0.02);
}

TEST(GroupEstimator, KeepsStandardDeviationsWhenStreamsAreMissing) {
  const Differences largest = compare_with_groups({.seed = 35, .stream_dropout_fraction = 0.1});
  EXPECT_LT(largest.magnitude_pu, 5e-5);
  EXPECT_LT(largest.relative_sigma, 0.1);
}

TEST(GroupEstimator, KeepsItsFactorSmallIfHeldVoltagesLeaveTheTapsUnchecked) {
  synthetic::GeneratorOptions options{.scale = 0.5, .conditions = {synthetic::kFieldEffects}};
  const auto count_factor_bytes = [&options] {
    GeneratedNetwork network(options);
    return estimate_in_groups(network.plan, network.generate_readings(1)).factor_byte_count;
  };
  const std::size_t measured_byte_count = count_factor_bytes();
  options.conditions.effects |= synthetic::make_effect_mask({synthetic::Effect::kHeld});
  EXPECT_LT(count_factor_bytes(), 3 * measured_byte_count);
  const Differences largest = compare_with_groups(options);
  EXPECT_LT(largest.magnitude_pu, 5e-5);
  EXPECT_LT(largest.relative_sigma, 0.1);
}

TEST(NetworkEstimator, DependsNeitherOnEarlierSnapshotsNorOnTheSimdWidth) {
  GeneratedNetwork network({.scale = 0.2, .gross_error_fraction = 0.005, .sensor_dropout_fraction = 0.005});
  const NetworkEstimator reused = network.create_estimator();
  for (std::uint64_t index = 0; index < 12; ++index) {
    const Readings readings = network.generate_readings(index);
    lane_count_limit = index % 2 == 0 ? 2 : 4;
    const std::vector<FeederResult> expected = network.create_estimator().estimate(readings);
    lane_count_limit = 8;
    EXPECT_TRUE(reused.estimate(readings) == expected) << "snapshot " << index;
  }
}

// A per-phase result has the currents of its wires and the powers of its legs without any rounding.
TEST(NetworkEstimator, GivesTheSameBitsPerPhaseAtEverySimdWidth) {
  synthetic::GeneratorOptions options{.scale = 0.03, .conditions = {synthetic::kFieldEffects}};
  options.is_three_phase = true;
  synthetic::SnapshotGenerator generator(options);
  const grid::SensorCatalog catalog(generator.get_network());
  const auto readings = grid::compute_snapshot_readings(catalog, generator.generate_snapshot(0).scenario.sensors,
                                                        grid::UnlistedValues::kDrop);
  const auto estimate_snapshot = [&](std::size_t lane_count) {
    lane_count_limit = lane_count;
    return offline::SnapshotEstimator(generator.get_network(), {}).estimate_snapshot(readings).results;
  };
  const std::vector<FeederResult> expected = estimate_snapshot(2);
  ASSERT_FALSE(expected.back().zones.front().wire_currents.empty());
  EXPECT_TRUE(estimate_snapshot(4) == expected);
  EXPECT_TRUE(estimate_snapshot(8) == expected);
}

}  // namespace
}  // namespace gridse::estimation
