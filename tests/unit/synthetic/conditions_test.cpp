#include <gmock/gmock.h>

#include <ranges>

#include "common/input_error.h"
#include "synthetic/generator/snapshot_generator.h"

namespace gridse::synthetic {
namespace {

using grid::Origin;

GeneratorOptions make_options(Effect effect, double severity = 1, double scale = 0.1) {
  return {.scale = scale, .conditions = {make_effect_mask({effect}), severity}};
}

std::map<Id, grid::SensorUpdate> index_updates(const GeneratedSnapshot& snapshot) {
  std::map<Id, grid::SensorUpdate> updates;
  for (const grid::SensorUpdate& update : snapshot.scenario.sensors) updates[update.id] = update;
  return updates;
}

std::map<Id, grid::SensorUpdate> generate_clean_updates(std::uint64_t snapshot_index) {
  return index_updates(SnapshotGenerator({.scale = 0.1}).generate_snapshot(snapshot_index));
}

double get_first_value(const grid::SensorUpdate& update) { return update.phases[0].measured[0].value(); }

TEST(Conditions, EachEffectAloneChangesTheReadings) {
  const auto clean = generate_clean_updates(1);
  for (const auto& [name, effects] : list_named_effects()) {
    if (name == "outages") continue;  // rare among 25 streams
    const auto updates =
        index_updates(SnapshotGenerator({.scale = 0.1, .conditions = {effects, 3}}).generate_snapshot(1));
    EXPECT_EQ(updates == clean, name == "clean") << name;
  }
}

TEST(Conditions, SeverityZeroLeavesOnlyTheResolutionOfFieldConditions) {
  SnapshotGenerator generator({.scale = 0.1, .conditions = {kFieldEffects, 0}});
  EXPECT_TRUE(generator.generate_snapshot(2).scenario ==
              SnapshotGenerator(make_options(Effect::kResolution)).generate_snapshot(2).scenario);
}

TEST(Conditions, EquipmentErrorsHaveTheDocumentedSize) {
  const grid::Network model = generate_grid({.scale = 0.5}).network;
  const auto [network, wrong_ids] = draw_true_equipment(model, {kFieldEffects, 2}, 1);
  double mean = 0;
  double mean_square = 0;
  for (Index line = 0; line < model.lines.size(); ++line) {
    const double error = std::log(network.lines[line].r1 / model.lines[line].r1);
    mean += error / static_cast<double>(model.lines.size());
    mean_square += error * error / static_cast<double>(model.lines.size());
  }
  EXPECT_NEAR(mean, 2 * 0.06, 0.006);
  EXPECT_NEAR(std::sqrt(mean_square - mean * mean), 2 * std::hypot(0.1, 0.05), 0.006);
  double max_ratio_error = 0;
  for (Index index = 0; index < model.transformers.size(); ++index) {
    max_ratio_error =
        std::max(max_ratio_error, std::abs(network.transformers[index].u2 / model.transformers[index].u2 - 1));
  }
  EXPECT_NEAR(max_ratio_error, 2 * 0.005, 2e-4);
  EXPECT_NEAR(static_cast<double>(wrong_ids.size()) / model.transformers.size(), 2 * 0.03, 0.035);
}

TEST(Conditions, FaultySensorsAreListedAndPersistentOnesStayTheSame) {
  SnapshotGenerator generator(make_options(Effect::kFaulty, 5));
  std::set<std::map<Id, GrossErrorKind>> persistent_faults;
  for (const std::uint64_t index : {0, 1000}) {
    const GeneratedSnapshot snapshot = generator.generate_snapshot(index);
    auto expected = generate_clean_updates(index);
    auto actual = index_updates(snapshot);
    std::map<Id, GrossErrorKind> faults;
    for (const GrossError& error : snapshot.errors.gross_errors) {
      EXPECT_FALSE(actual.extract(error.sensor_id).mapped() == expected.extract(error.sensor_id).mapped());
      EXPECT_EQ(error.is_persistent, error.kind != GrossErrorKind::kSpike);
      if (error.is_persistent) faults[error.sensor_id] = error.kind;
    }
    EXPECT_TRUE(actual == expected);
    const auto sensor_count = static_cast<double>(snapshot.scenario.sensors.size());
    EXPECT_NEAR(faults.size() / sensor_count, 5 * 0.005, 0.006);
    EXPECT_NEAR((snapshot.errors.gross_errors.size() - faults.size()) / sensor_count, 5 * 0.0005, 0.002);
    persistent_faults.insert(faults);
  }
  EXPECT_EQ(persistent_faults.size(), 1);
}

TEST(Conditions, BiasIsConstantAndSparesCustomerMeters) {
  SnapshotGenerator generator(make_options(Effect::kBias));
  const std::array clean{generate_clean_updates(0), generate_clean_updates(9)};
  const std::array biased{index_updates(generator.generate_snapshot(0)), index_updates(generator.generate_snapshot(9))};
  double max_error = 0;
  for (const grid::SensorUpdate& update : std::views::values(clean[0])) {
    if (update.component != grid::Component::kSymVoltageSensor) continue;
    const auto compute_error = [&](Index index) {
      return get_first_value(biased[index].at(update.id)) / get_first_value(clean[index].at(update.id)) - 1;
    };
    ASSERT_NEAR(compute_error(0), get_first_value(update) < 1e3 ? 0 : compute_error(1), 2e-4);
    max_error = std::max(max_error, std::abs(compute_error(0)));
  }
  EXPECT_NEAR(max_error, 0.005, 2e-4);
}

TEST(Conditions, OnePercentOfTheStreamsAreDownForMinutes) {
  constexpr int kStreamCount = 200;
  constexpr int kSnapshotCount = 20'000;
  int down_count = 0;
  for (Index stream = 0; stream < kStreamCount; ++stream) {
    for (int index = 0, length = 0; index < kSnapshotCount; ++index) {
      if (is_stream_down({kFieldEffects}, 1, stream, index)) {
        ++down_count;
        ++length;
        continue;
      }
      ASSERT_TRUE(length == 0 || length == index || length >= 60);
      length = 0;
    }
  }
  EXPECT_NEAR(static_cast<double>(down_count) / (kStreamCount * kSnapshotCount), 0.01, 0.002);

  SnapshotGenerator generator(make_options(Effect::kOutages, 5, 0.5));
  const GeneratedSnapshot snapshot = generator.generate_snapshot(0);
  std::size_t missing_count = 0;
  for (const auto& stream : snapshot.errors.dropped_streams)
    missing_count += generator.get_network().streams.at(stream).size();
  EXPECT_GT(missing_count, 0);
  EXPECT_EQ(snapshot.scenario.sensors.size() + missing_count, generator.get_network().sensors.size());
}

TEST(Conditions, MetersRoundTheirReadings) {
  const auto clean = generate_clean_updates(0);
  for (const auto& [id, update] :
       index_updates(SnapshotGenerator(make_options(Effect::kResolution)).generate_snapshot(0))) {
    const double value = get_first_value(update);
    if (update.component == grid::Component::kSymPowerSensor) {
      ASSERT_EQ(value, std::rint(value));
    } else if (!update.phases[0].measured[1]) {
      const double step = value < 1e3 ? 0.1 : 10;
      ASSERT_NEAR(std::remainder(value, step), 0, 1e-9);
      ASSERT_NEAR(value, get_first_value(clean.at(id)), 0.5001 * step);
    }
  }
}

TEST(Conditions, HeldReadingIsAnEarlierReadingWithAWiderSigma) {
  SnapshotGenerator generator(make_options(Effect::kHeld));
  SnapshotGenerator clean_generator({.scale = 0.1});
  const grid::ElementIndex index(generator.get_network());
  auto updates = index_updates(generator.generate_snapshot(460));
  for (const auto& [id, update] : generate_clean_updates(460)) {
    if (updates.at(id) == update) updates.erase(id);
  }
  EXPECT_GT(updates.size(), generator.get_network().sensors.size() / 2);
  for (int age = 10; age < kHoldSnapshotCount; age += 30) {
    for (const auto& [id, earlier] : index_updates(clean_generator.generate_snapshot(460 - age))) {
      const auto held = updates.find(id);
      if (held == updates.end() || held->second.phases[0].measured != earlier.phases[0].measured) continue;
      const auto get_sigma = [](const grid::SensorValues& values) {
        return values.sigma ? *values.sigma : values.component_sigma[1].value();
      };
      const double ratio = get_sigma(held->second.phases[0]) /
                           get_sigma(generator.get_network().sensors[index.get_element(id).index].phases[0]);
      if (held->second.origin == Origin::kHeld && std::abs(ratio - std::sqrt(1 + age / 50.0)) < 1e-3)
        updates.erase(held);
    }
  }
  EXPECT_EQ(updates.size(), 0);
}

TEST(Conditions, HarshSnapshotDoesNotDependOnEarlierOnes) {
  const GeneratorOptions options{.scale = 0.02, .conditions = {kHarshEffects}, .switching_interval = 7};
  SnapshotGenerator generator(options);
  for (const std::uint64_t index : {0, 29, 30, 31, 900, 5}) {
    EXPECT_TRUE(generator.generate_snapshot(index).scenario ==
                SnapshotGenerator(options).generate_snapshot(index).scenario)
        << index;
  }
}

TEST(Conditions, LabelsSurviveAnUpdateFile) {
  SnapshotGenerator generator({.scale = 0.02, .conditions = {kHarshEffects}});
  const std::array snapshots{generator.generate_snapshot(0), generator.generate_snapshot(1)};
  std::string json = grid::format_scenarios(std::array{snapshots[0].scenario, snapshots[1].scenario});
  const std::vector<grid::Scenario> parsed = grid::parse_scenarios(json, generator.get_network());
  for (const Index index : {0, 1}) {
    EXPECT_TRUE(index_updates({.scenario = parsed.at(index)}) == index_updates(snapshots[index]));
    for (const Origin origin : {Origin::kMeasured, Origin::kHeld, Origin::kPseudo}) {
      EXPECT_GT(std::ranges::count(parsed[index].sensors, origin, &grid::SensorUpdate::origin), 100);
    }
  }
  json.insert(json.rfind(']'), ",7");
  EXPECT_THAT([&] { grid::parse_scenarios(json, generator.get_network()); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("the network has no sensor 7")));
}

}  // namespace
}  // namespace gridse::synthetic
