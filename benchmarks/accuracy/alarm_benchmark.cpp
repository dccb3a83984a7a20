// Estimates snapshots of the Cuvara preset, applies the alarm rules, and compares alarms and loadings with the truth.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <unordered_map>

#include "alarms/evaluation.h"
#include "grid/sensor_catalog.h"
#include "offline/snapshot_estimator.h"
#include "results/flows.h"
#include "support/published_estimate.h"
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
  std::vector<double> significances{0, 2, 3, 4};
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
  void add_estimate(const protocol::Estimate& estimate, const TrueValues& truth) {
    evaluate_estimate(estimate, 0, state);
    for (const Alarm& alarm : state.open_alarms()) {
      const double value = truth.at(alarm.element_id());
      if (alarm.raised_snapshot_id() == estimate.manifest->snapshot_id() &&
          (alarm.kind() == UNDERVOLTAGE ? value >= alarm.limit() : value <= alarm.limit())) {
        ++false_count;
        fmt::print(stderr,
                   "{} sigmas, {} ms: false {} of element {}: {:.4f} with sigma {:.4f}, true {:.4f}, suspect {}\n",
                   state.settings().significance_sigmas(), alarm.raised_snapshot_id(), Kind_Name(alarm.kind()),
                   alarm.element_id(), alarm.value(), alarm.sigma(), value, alarm.suspect());
      }
    }
  }

  AlarmState state;
  int false_count = 0;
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

  std::vector<AlarmScore> scores;
  for (const double significance : options.significances) {
    Settings& settings = *scores.emplace_back().state.mutable_settings();
    settings.set_significance_sigmas(significance);
    settings.set_loading_limit(options.loading_limit);
  }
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
    for (const auto converted = protocol::convert_offline_estimate(estimate, (snapshot_index + 1) * kPeriodMs);
         AlarmScore & score : scores) {
      score.add_estimate(converted, truth);
    }
  }
  for (const AlarmScore& score : scores) {
    fmt::print("significance_sigmas {}: {} alarms raised, {} for an element within its limit\n",
               score.state.settings().significance_sigmas(), score.state.last_alarm_id(), score.false_count);
  }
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
  app.add_option("--significance-sigmas", options.significances, "Values of that alarm setting");
  CLI11_PARSE(app, argc, argv);
  options.generator.conditions.effects = effects.at(conditions);
  gridse::alarms::run_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
