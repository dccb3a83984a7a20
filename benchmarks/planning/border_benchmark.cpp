// Times the coordinator's border solve on a generated network with one group per substation (docs/architecture.md).

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "estimation/factor_codec.h"
#include "estimation/group_estimator.h"
#include "estimation/substation_solver.h"
#include "grid/planning/planner.h"
#include "synthetic/generator/snapshot_generator.h"

namespace gridse::estimation {
namespace {

constexpr int kSolveCount = 9;

struct Group {
  std::vector<std::shared_ptr<const grid::FeederPlan>> plans;
  std::vector<grid::Reading> readings;
};

// By substation ID.
std::map<Id, Group> generate_groups(const synthetic::GeneratorOptions& options) {
  synthetic::SnapshotGenerator generator(options);
  const grid::NetworkPlan plan = grid::plan_network(generator.get_network());
  const std::vector<grid::Reading> readings =
      grid::compute_snapshot_readings(grid::SensorCatalog(generator.get_network()),
                                      generator.generate_snapshot(0).scenario.sensors, grid::UnlistedValues::kDrop);
  std::map<Id, Group> groups;
  for (const grid::PlannedFeeder& feeder : plan.feeders) {
    Group& group = groups[feeder.substation_id];
    group.plans.push_back(feeder.plan);
    for (const Index sensor : *feeder.sensor_indices) {
      group.readings.push_back(readings[sensor]);
    }
  }
  return groups;
}

BorderFactor compute_factor(const Group& group) {
  std::vector<std::shared_ptr<const GroupEstimator>> members(group.plans.size());
  std::ranges::transform(group.plans, members.begin(),
                         [](const auto& plan) { return std::make_shared<GroupEstimator>(plan); });
  const GroupEstimator estimator(members);
  return get_border_factor(*estimator.estimate_zones(group.readings, {}));
}

void run_benchmark(const synthetic::GeneratorOptions& options) {
  std::deque<BorderFactor> factors;
  std::vector<const BorderFactor*> pointers;
  std::size_t factor_byte_count = 0;
  for (const auto& [substation_id, group] : generate_groups(options)) {
    pointers.push_back(&factors.emplace_back(compute_factor(group)));
    factor_byte_count += encode_factor(factors.back()).size();
  }
  std::size_t correction_byte_count = 0;
  for (const Correction& correction : solve_substation(pointers)) {
    correction_byte_count += encode_correction(correction).size();
  }
  std::vector<double> times_ms;
  for (int count = 0; count < kSolveCount; ++count) {
    // Like a switch, another order invalidates the cached symbolic analysis.
    std::ranges::rotate(pointers, pointers.begin() + 1);
    const std::clock_t start = std::clock();
    solve_substation(pointers);
    times_ms.push_back(1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  }
  std::ranges::sort(times_ms);
  fmt::print("{} factors of {} kB, corrections of {} kB\nsolve: median {:.0f} ms, from {:.0f} to {:.0f}\n",
             factors.size(), factor_byte_count / 1000, correction_byte_count / 1000, times_ms[kSolveCount / 2],
             times_ms.front(), times_ms.back());
}

}  // namespace
}  // namespace gridse::estimation

int main(int argc, char** argv) try {
  gridse::synthetic::GeneratorOptions options{.scale = 100};
  CLI::App app("Measures the CPU time of the border solve after a switch");
  app.add_option("--scale", options.scale, "Scale of the Cuvara preset")
      ->check(CLI::Range(gridse::synthetic::kMinScale, gridse::synthetic::kMaxScale));
  app.add_option("--gross-errors", options.gross_error_fraction, "Fraction of the sensors")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--missing-streams", options.stream_dropout_fraction, "Fraction of the streams")
      ->check(CLI::Range(0.0, 1.0));
  CLI11_PARSE(app, argc, argv);
  gridse::estimation::run_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
