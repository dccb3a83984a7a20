// Estimates snapshots of the Cuvara preset, applies the alarm rules, and compares alarms and loadings with the truth.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <iostream>
#include <unordered_map>

#include "grid/sensor_catalog.h"
#include "results/flows.h"
#include "support/offline_alarms.h"
#include "synthetic/generator/region_generator.h"

namespace gridse::alarms {
namespace {

// By element ID: u_pu of a node, or the loading of a branch.
using TrueValues = std::unordered_map<Id, double>;

struct Options {
  synthetic::GeneratorOptions generator{.switching_interval = 5};
  unsigned thread_count = 4;
  int snapshot_count = 300;
  double loading_limit = 1;
  double significance = 4;
};

TrueValues compute_true_values(const grid::Network& network, const synthetic::PowerFlow& power_flow,
                               std::span<const Complex> voltages) {
  TrueValues values;
  for (Index index = 0; index < network.nodes.size(); ++index) {
    values[network.nodes[index].id] = std::abs(voltages[index]);
  }
  const auto add_loading = [&](Id id, grid::ElementLocation location, double rating) {
    const synthetic::PowerFlow::Branch& branch = power_flow.get_branch(location);
    for (const Index end : {0, 1}) {
      const Index node = branch.nodes[end];
      const double base = location.component == grid::Component::kLine
                              ? grid::compute_base_current(network.nodes[node].u_rated)
                              : std::abs(voltages[node]) * kBasePower;
      values[id] = std::max(values[id], std::abs(branch.compute_current(end, voltages)) * base / rating);
    }
  };
  for (Index index = 0; const grid::Line& line : network.lines) {
    add_loading(line.id, {grid::Component::kLine, index++}, line.i_n.value_or(INFINITY));
  }
  for (Index index = 0; const grid::Transformer& transformer : network.transformers) {
    add_loading(transformer.id, {grid::Component::kTransformer, index++}, transformer.sn);
  }
  return values;
}

struct AlarmScore {
  void add_estimate(const offline::SnapshotEstimate& estimate, std::int64_t snapshot_id, const TrueValues& truth) {
    const auto start_time = std::chrono::steady_clock::now();
    alarms.evaluate_estimate(estimate, snapshot_id, state);
    duration += std::chrono::steady_clock::now() - start_time;
    const auto is_violated = [&](const Alarm& alarm) {
      const double value = truth.at(alarm.element_id());
      return alarm.kind() == UNDERVOLTAGE ? value > 0 && value < alarm.limit() : value > alarm.limit();
    };
    for (const Alarm& alarm : state.open_alarms()) {
      missing_count += alarm.has_id() && alarm.data_missing() ? 1 : 0;
      if (alarm.raised_snapshot_id() == snapshot_id) {
        ++raised_counts.at(alarm.is_unconfirmed() ? 1 : 0);
        false_counts.at(alarm.is_unconfirmed() ? 1 : 0) += is_violated(alarm) ? 0 : 1;
      }
    }
    for (const Alarm& alarm : state.cleared_alarms()) {
      if (alarm.cleared_snapshot_id() == snapshot_id) {
        ++cleared_count;
        wrong_clear_count += is_violated(alarm) ? 1 : 0;
      }
    }
  }

  void print_score(int snapshot_count) const {
    fmt::print("confirmed: {} alarms, {} for an element within its limit\n", raised_counts[0], false_counts[0]);
    fmt::print("unconfirmed: {} alarms, {} for an element within its limit\n", raised_counts[1], false_counts[1]);
    fmt::print("cleared: {} alarms, {} during their violation\n", cleared_count, wrong_clear_count);
    fmt::print("kept causes: {} topology versions with {} bytes\n", alarms.version_count, alarms.stored_byte_count);
    fmt::print("per snapshot: {:.1f} alarms with data_missing, {:.1f} examinations, {:.0f} ms\n",
               1.0 * missing_count / snapshot_count, 1.0 * alarms.examination_count / snapshot_count,
               duration.count() / snapshot_count);
  }

  OfflineAlarms alarms;
  AlarmState state;
  // Both are by Alarm.is_unconfirmed.
  std::array<int, 2> raised_counts{};
  std::array<int, 2> false_counts{};
  int cleared_count = 0;
  int wrong_clear_count = 0;
  int missing_count = 0;
  std::chrono::duration<double, std::milli> duration{};
};

struct LoadingScore {
  void add_zone(const offline::ZoneEstimate& zone, const TrueValues& truth) {
    constexpr double kIntervalHalfWidth = 1.96;
    for (const results::BranchFlow& flow : results::compute_branch_flows(zone.plan, zone.result).branches) {
      if (flow.loading && flow.loading_sigma > 0) {
        const double error = std::abs(*flow.loading - truth.at(flow.id));
        ++count;
        covered_count += error <= kIntervalHalfWidth * flow.loading_sigma.value_or(0) ? 1 : 0;
        squared_error_sum += error * error;
        max_error = std::max(max_error, error);
        max_loading = std::max(max_loading, *flow.loading);
      }
    }
  }

  double count = 0;
  double covered_count = 0;
  double squared_error_sum = 0;
  double max_error = 0;
  double max_loading = 0;
};

void run_benchmark(const Options& options) {
  constexpr std::int64_t kPeriodMs = 2000;
  synthetic::RegionGenerator generator(options.generator, synthetic::plan_regions(options.generator).front());
  const grid::Network& network = generator.get_grid().network;
  const grid::Network& true_network = generator.get_true_equipment().network;
  const grid::ElementIndex index(network);
  const grid::SensorCatalog catalog(network);
  synthetic::PowerFlow power_flow(true_network, index);
  offline::SnapshotEstimator estimator(network, {.thread_count = options.thread_count});

  AlarmScore score;
  score.alarms.retained_snapshot_count = options.snapshot_count;
  score.state.mutable_settings()->set_significance_sigmas(options.significance);
  score.state.mutable_settings()->set_loading_limit(options.loading_limit);
  LoadingScore loadings;
  for (int snapshot_index = 0; snapshot_index < options.snapshot_count; ++snapshot_index) {
    const synthetic::GeneratedSnapshot snapshot = generator.generate_snapshot(snapshot_index);
    power_flow.set_topology(snapshot.truth.topology);
    const TrueValues truth = compute_true_values(true_network, power_flow, snapshot.truth.voltages);
    estimator.set_topology(snapshot.scenario.topology_change, index);
    const offline::SnapshotEstimate estimate = estimator.estimate_snapshot(
        grid::compute_snapshot_readings(catalog, snapshot.scenario.sensors, grid::UnlistedValues::kDrop));
    for (const offline::ZoneEstimate& zone : estimate.list_zones()) {
      loadings.add_zone(zone, truth);
    }
    const int version_count = score.alarms.version_count;
    score.add_estimate(estimate, (snapshot_index + 1) * kPeriodMs, truth);
    if (score.alarms.version_count != version_count) {
      estimator.set_calibration(score.alarms.get_calibration());
    }
  }
  score.print_score(options.snapshot_count);
  fmt::print("loadings: RMS error {:.4f}, maximum error {:.3f}, maximum {:.3f}, coverage of the 95% interval {:.3f}\n",
             std::sqrt(loadings.squared_error_sum / loadings.count), loadings.max_error, loadings.max_loading,
             loadings.covered_count / loadings.count);
}

}  // namespace
}  // namespace gridse::alarms

int main(int argc, char** argv) try {
  const auto effects = gridse::synthetic::list_named_effects();
  gridse::alarms::Options options;
  std::string conditions = "field";
  CLI::App app("Compares the alarms and loadings of the Cuvara preset with the truth");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.generator.seed, "The generator's seed");
  app.add_option("--conditions", conditions, "A condition or an effect")->check(CLI::IsMember(effects));
  app.add_option("--snapshots", options.snapshot_count, "Number of snapshots")->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count, "Number of solver threads")->check(CLI::PositiveNumber);
  app.add_option("--loading-limit", options.loading_limit, "The alarm setting loading_limit");
  app.add_option("--significance-sigmas", options.significance, "The alarm setting significance_sigmas");
  CLI11_PARSE(app, argc, argv);
  options.generator.conditions.effects = effects.at(conditions);
  gridse::alarms::run_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
