#include <gtest/gtest.h>

#include "alarms/observation.h"
#include "alarms/settings.h"
#include "grid/sensor_catalog.h"
#include "offline/snapshot_estimator.h"
#include "synthetic/generator/region_generator.h"

namespace gridse::alarms {
namespace {

using ScreeningTest = testing::TestWithParam<const char*>;

INSTANTIATE_TEST_SUITE_P(Conditions, ScreeningTest, testing::Values("field", "harsh"));

TEST_P(ScreeningTest, OmitsNoValueBeyondItsLimit) {
  synthetic::GeneratorOptions options;
  options.scale = 0.1;
  options.conditions.effects = synthetic::list_named_effects().at(GetParam());
  synthetic::RegionGenerator generator(options, synthetic::plan_regions(options).front());
  const grid::Network& network = generator.get_grid().network;
  offline::SnapshotEstimator estimator(network, {});
  const offline::SnapshotEstimate estimate = estimator.estimate_snapshot(grid::compute_snapshot_readings(
      grid::SensorCatalog(network), generator.generate_snapshot(0).scenario.sensors, grid::UnlistedValues::kDrop));
  const Settings settings = parse_settings(R"({"voltage_levels": [{"low_pu": 0.99, "high_pu": 1.01}]})");
  int omitted_count = 0;
  for (const offline::ZoneEstimate& zone : estimate.list_zones()) {
    const Kinds kinds = screen_zone(zone.result, settings);
    omitted_count += kinds[OVERLOAD] ? 0 : 1;
    observe_zone(zone.plan, zone.result, settings, Kinds().set(), [&](const Observation& value) {
      EXPECT_TRUE(kinds[value.kind] || value.compute_significant_excess(0) <= 0) << value.element_id;
      EXPECT_TRUE(value.kind != OVERLOAD || value.value <= zone.result.loading_bound) << value.element_id;
    });
  }
  EXPECT_GT(omitted_count, estimate.list_zones().size() * 3 / 4);
}

}  // namespace
}  // namespace gridse::alarms
