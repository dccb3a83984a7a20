#include "synthetic/generator/snapshot_generator.h"

#include <gmock/gmock.h>

#include <set>

namespace gridse::synthetic {
namespace {

std::map<Id, grid::SensorValues> index_readings(const GeneratedSnapshot& snapshot) {
  std::map<Id, grid::SensorValues> readings;
  for (const grid::SensorUpdate& update : snapshot.scenario.sensors) readings[update.id] = update.phases[0];
  return readings;
}

TEST(SnapshotGenerator, DoesNotDependOnEarlierSnapshots) {
  const GeneratorOptions options{.scale = 0.02,
                                 .gross_error_fraction = 0.05,
                                 .sensor_dropout_fraction = 0.05,
                                 .switching_interval = 1,
                                 .unreported_switching_interval = 3};
  SnapshotGenerator sequential(options);
  for (std::uint64_t index = 0; index < 20; ++index) {
    const GeneratedSnapshot expected = SnapshotGenerator(options).generate_snapshot(index);
    const GeneratedSnapshot actual = sequential.generate_snapshot(index);
    ASSERT_TRUE(actual.scenario == expected.scenario) << index;
    ASSERT_EQ(actual.truth.voltages, expected.truth.voltages) << index;
  }
}

TEST(SnapshotGenerator, ListsExactlyTheSensorsWithGrossErrors) {
  const auto clean = index_readings(SnapshotGenerator({.scale = 0.2}).generate_snapshot(3));
  const GeneratedSnapshot snapshot =
      SnapshotGenerator({.scale = 0.2, .gross_error_fraction = 0.2}).generate_snapshot(3);
  std::set<Id> changed_ids;
  for (const auto& [id, values] : index_readings(snapshot)) {
    if (values != clean.at(id)) changed_ids.insert(id);
  }
  std::set<Id> listed_ids;
  std::set<std::string_view> kinds;
  for (const GrossError& error : snapshot.errors.gross_errors) {
    listed_ids.insert(error.sensor_id);
    kinds.insert(get_gross_error_name(error.kind));
    ASSERT_TRUE(error.kind != GrossErrorKind::kSpike || error.normalized_error > 3);
  }
  EXPECT_EQ(listed_ids, changed_ids);
  EXPECT_NEAR(static_cast<double>(listed_ids.size()) / clean.size(), 0.2, 0.02);
  EXPECT_THAT(kinds, testing::UnorderedElementsAre("spike", "reversed_sign", "ratio_sqrt3", "ratio_1000", "zero",
                                                   "frozen", "clock_offset"));
}

TEST(SnapshotGenerator, OmitsExactlyTheListedSensorsAndStreams) {
  SnapshotGenerator generator({.scale = 0.1, .sensor_dropout_fraction = 0.1, .stream_dropout_fraction = 0.3});
  const GeneratedSnapshot snapshot = generator.generate_snapshot(1);
  ASSERT_FALSE(snapshot.errors.dropped_sensor_ids.empty());
  ASSERT_FALSE(snapshot.errors.dropped_streams.empty());

  auto expected = index_readings(SnapshotGenerator({.scale = 0.1}).generate_snapshot(1));
  for (const Id id : snapshot.errors.dropped_sensor_ids) ASSERT_EQ(expected.erase(id), 1);
  for (const std::string& stream : snapshot.errors.dropped_streams) {
    for (const Id id : generator.get_network().streams.at(stream)) ASSERT_EQ(expected.erase(id), 1);
  }
  EXPECT_TRUE(index_readings(snapshot) == expected);
}

TEST(SnapshotGenerator, AppliesUnreportedSwitchingOnlyToTheTruth) {
  SnapshotGenerator reference({.scale = 0.05, .switching_interval = 3});
  SnapshotGenerator generator({.scale = 0.05, .switching_interval = 3, .unreported_switching_interval = 2});
  for (std::uint64_t index = 0; index < 40; ++index) {
    const GeneratedSnapshot reported = reference.generate_snapshot(index);
    const GeneratedSnapshot snapshot = generator.generate_snapshot(index);
    EXPECT_EQ(snapshot.scenario.topology_change, reported.scenario.topology_change);
    EXPECT_EQ(snapshot.truth.topology != reported.truth.topology, index % 2 == 1);
    EXPECT_EQ(snapshot.errors.unreported_switching.has_value(), index % 2 == 1);

    double max_change = 0;
    for (Index node = 0; node < reported.truth.voltages.size(); ++node) {
      max_change = std::max(max_change, std::abs(snapshot.truth.voltages[node] - reported.truth.voltages[node]));
    }
    const UnreportedSwitching switching = snapshot.errors.unreported_switching.value_or(UnreportedSwitching{});
    EXPECT_NEAR(switching.max_phasor_change_pu, max_change, 1e-14);
    EXPECT_LE(switching.max_magnitude_change_pu, max_change + 1e-14);
  }
}

TEST(SnapshotGenerator, ConvergesInEverySwitchStateUnderExtremeLoading) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SnapshotGenerator generator({.seed = seed,
                                 .scale = seed % 4 < 2 ? kMinScale : 0.02,
                                 .meshing = seed % 2 == 0 ? Meshing::kNormal : Meshing::kDense,
                                 .loading = Loading::kExtreme,
                                 .switching_interval = 1,
                                 .unreported_switching_interval = 2});
    for (std::uint64_t index = 0; index < 150; index += 3) {
      const OperatingPoint expected =
          draw_operating_point(generator.get_network(), seed, static_cast<std::int64_t>(index));
      ASSERT_TRUE(generator.generate_snapshot(index).truth.operating_point.load_powers == expected.load_powers)
          << "load was shed: seed " << seed << ", snapshot " << index;
    }
  }
}

TEST(SnapshotGenerator, ShedsLoadOnlyWhereAnOperatorsSwitchingCollapsesTheVoltage) {
  SnapshotGenerator generator({});
  const TrueState normal = generator.generate_snapshot(0).truth;
  const TrueState truth = generator
                              .generate_snapshot(0, {{205363384, grid::Component::kTransformer, {false, false}},
                                                     {493468160, grid::Component::kTransformer, {false, false}}})
                              .truth;
  const grid::ElementIndex index(generator.get_network());
  PowerFlow power_flow(generator.get_network(), index);
  power_flow.set_topology(truth.topology);
  EXPECT_THROW(std::ignore = power_flow.compute_voltages(normal.operating_point), std::runtime_error);
  EXPECT_TRUE(power_flow.compute_voltages(truth.operating_point) == truth.voltages);

  const std::vector<Complex>& powers = truth.operating_point.load_powers;
  std::size_t shed_count = 0;
  for (Index load = 0; load < powers.size(); ++load)
    shed_count += powers[load] != normal.operating_point.load_powers[load];
  EXPECT_LT(shed_count, powers.size() / 5);
}

TEST(SnapshotGenerator, HasASolutionWhateverAnOperatorSwitches) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    SnapshotGenerator generator({.seed = seed,
                                 .scale = 0.05,
                                 .meshing = static_cast<Meshing>(seed % 3),
                                 .loading = Loading::kExtreme,
                                 .conditions = {kFieldEffects, kMaxSeverity}});
    Random random(seed, RandomPurpose::kSwitching);
    for (std::uint64_t index = 0; index < 30; ++index) {
      grid::TopologyChange overrides;
      for (const grid::Transformer& transformer : generator.get_network().transformers) {
        overrides.push_back({transformer.id,
                             grid::Component::kTransformer,
                             {true, random.draw_bernoulli(0.6)},
                             random.draw_bernoulli(0.5) ? transformer.tap_min : transformer.tap_max});
      }
      for (const grid::Line& line : generator.get_network().lines) {
        if (random.draw_bernoulli(0.002)) overrides.push_back(make_line_change(line, !line.to_status));
      }
      ASSERT_NO_THROW(generator.generate_snapshot(index, overrides)) << "seed " << seed << ", snapshot " << index;
    }
  }
}

TEST(PowerFlow, ReportsALoadWithoutASolution) {
  const grid::Network network = generate_grid({.scale = kMinScale}).network;
  const grid::ElementIndex index(network);
  EXPECT_THROW(std::ignore = PowerFlow(network, index).compute_voltages(scale_specified_powers(network, 1000, 1)),
               std::runtime_error);
}

}  // namespace
}  // namespace gridse::synthetic
