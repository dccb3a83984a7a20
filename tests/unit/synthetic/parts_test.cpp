#include <gmock/gmock.h>

#include "grid/planning/planner.h"
#include "synthetic/frame_encoder.h"
#include "synthetic/generator/snapshot_generator.h"

namespace gridse::synthetic {
namespace {

// Four regions of 15, 3, 5 and 1 substations.
constexpr GeneratorOptions kOptions{
    .scale = 1.7,
    .conditions = {kFieldEffects | make_effect_mask({Effect::kForecast, Effect::kCapacitors})},
    .gross_error_fraction = 0.01,
    .stream_dropout_fraction = 0.05,
    .switching_interval = 1,
    .unreported_switching_interval = 2};
constexpr std::uint64_t kSnapshotIndex = 51;

// What the parts of one division send and expect for one snapshot.
struct PartUnion {
  std::multimap<std::string, std::string> frames;  // by stream
  std::multimap<Id, grid::ElementChange> switch_states;
  std::set<std::tuple<Id, double, double>> true_voltages;
  std::multiset<Id> feeder_ids;
};

PartUnion generate_parts(Index part_count) {
  PartUnion result;
  for (Index part = 0; part < part_count; ++part) {
    SnapshotGenerator generator(kOptions, {part, part_count});
    const grid::Network& network = generator.get_network();
    const auto [scenario, truth, errors] = generator.generate_snapshot(kSnapshotIndex);
    for (const auto& frame : encode_frames(grid::SensorCatalog(network), scenario.sensors, WireFormat::kBinary)) {
      result.frames.emplace(frame.stream, *frame.body);
    }
    for (const grid::ElementChange& change : scenario.topology_change) {
      if (generator.get_scope().switched_ids.contains(change.id)) result.switch_states.emplace(change.id, change);
    }
    for (Index node = 0; node < network.nodes.size(); ++node) {
      result.true_voltages.emplace(network.nodes[node].id, truth.voltages[node].real(), truth.voltages[node].imag());
    }
    for (const SubstationScope& substation : generator.get_scope().substations) {
      result.feeder_ids.insert(substation.feeder_ids.begin(), substation.feeder_ids.end());
    }
  }
  return result;
}

TEST(Parts, TogetherEqualTheSingleProcess) {
  const PartUnion expected = generate_parts(1);
  ASSERT_EQ(expected.true_voltages.size(), 68'000);
  ASSERT_GE(expected.switch_states.size(), 32);
  for (const Index part_count : {2, 7}) {
    const PartUnion actual = generate_parts(part_count);
    EXPECT_TRUE(actual.frames == expected.frames) << part_count;
    EXPECT_TRUE(actual.switch_states == expected.switch_states) << part_count;
    EXPECT_TRUE(actual.true_voltages == expected.true_voltages) << part_count;
  }
}

TEST(Parts, ReadEachOfThePlannersFeedersOnce) {
  std::multiset<Id> expected_ids;
  for (const auto& feeder : grid::plan_network(generate_grid(kOptions).network).feeders)
    expected_ids.insert(feeder.plan->id);
  EXPECT_EQ(generate_parts(3).feeder_ids, expected_ids);
}

TEST(Parts, HaveOneSwitchingEventPerSnapshotInAll) {
  SnapshotGenerator generator(kOptions);
  std::set<Id> previous_ids;
  for (std::uint64_t index = 1; index < 10; ++index) {
    std::set<Id> ids;
    for (const auto& change : generator.generate_snapshot(index).scenario.topology_change) ids.insert(change.id);
    EXPECT_TRUE(std::ranges::includes(ids, previous_ids));
    EXPECT_THAT(ids.size() - previous_ids.size(), testing::AnyOf(1, 2));
    previous_ids = ids;
  }
}

TEST(Parts, HoldAtMostTwoRegionsOfTheLargestNetwork) {
  SnapshotGenerator generator({.scale = kMaxScale}, {617, 1000});
  EXPECT_EQ(generator.get_scope().substations.size(), 14);
  EXPECT_LT(generator.get_network().nodes.size(), 86'000);
  EXPECT_NEAR(generator.generate_snapshot(0).scenario.sensors.size(), 79'000, 12'000);
}

}  // namespace
}  // namespace gridse::synthetic
