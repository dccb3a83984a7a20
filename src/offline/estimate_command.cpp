#include "offline/estimate_command.h"

#include <chrono>

#include "calibration/text_formats.h"
#include "common/error_context.h"
#include "common/parallel_for.h"
#include "estimation/pass_cost.h"
#include "grid/json/dataset_writer.h"
#include "grid/network_json.h"
#include "grid/scenario.h"
#include "offline/phase_writer.h"
#include "offline/scenario_writer.h"
#include "offline/snapshot_report.h"

namespace gridse::offline {
namespace {

using Clock = std::chrono::steady_clock;

double compute_elapsed_ms(Clock::time_point start) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

void check_output_path(const EstimateOptions& options) {
  for (const std::filesystem::path& input_path :
       {options.network_path, options.updates_path.value_or(""), options.calibration_path.value_or("")}) {
    if (std::error_code not_found; std::filesystem::equivalent(input_path, options.output_path, not_found)) {
      throw InputError("--output: {} is also an input file", options.output_path.string());
    }
  }
}

std::vector<grid::Reading> compute_readings(const grid::SensorCatalog& catalog, const grid::Scenario& scenario,
                                            std::size_t scenario_index, const EstimateOptions& options) {
  if (!options.updates_path) {
    return grid::compute_snapshot_readings(catalog, {}, grid::UnlistedValues::kKeep);
  }
  const auto unlisted_values = options.keep_unlisted_values ? grid::UnlistedValues::kKeep : grid::UnlistedValues::kDrop;
  return call_with_error_context(fmt::format("{}: scenario {}", options.updates_path->string(), scenario_index), [&] {
    return grid::compute_snapshot_readings(catalog, scenario.sensors, unlisted_values);
  });
}

void report_divergence(const SnapshotEstimate& estimate, std::size_t scenario_index) {
  std::vector<Id> feeder_ids;
  for (const estimation::FeederResult& result : estimate.results) {
    if (!result.has_converged) {
      feeder_ids.push_back(result.id);
    }
  }
  if (!feeder_ids.empty()) {
    fmt::print(stderr, "warning: scenario {}: --converge reached its pass limit; the zones of feeders {} are suspect\n",
               scenario_index, fmt::join(feeder_ids, ", "));
  }
}

std::string format_header(bool is_batch, bool is_three_phase) {
  JsonWriter writer;
  writer.begin_object();
  grid::write_dataset_header(is_three_phase ? "asym_output" : "sym_output", is_batch, writer);
  writer.write_raw(R"("attributes":{},"data":)");
  return writer.take_text() + (is_batch ? "[" : "");
}

// Writes each scenario as soon as it is solved, so that a long batch holds one estimate at a time.
void write_estimates(const grid::Network& network, const std::vector<grid::Scenario>& scenarios,
                     const EstimateOptions& options, const ByteSink& sink) {
  const Clock::time_point setup_start = Clock::now();
  const std::launch policy = get_launch_policy(options.solver.thread_count);
  auto pending_catalog = std::async(policy, [&] { return grid::SensorCatalog(network); });
  auto pending_index = std::async(policy, [&] { return grid::ElementIndex(network); });
  SolverOptions solver = options.solver;
  solver.areas = scenarios.empty() ? grid::AreaSubstations() : scenarios.front().areas;
  SnapshotEstimator estimator(network, solver);
  estimation::check_pass_cost(estimator.get_plan().get_feeder_plans(), options.solver.thread_count);
  if (options.calibration_path) {
    calibration::CalibrationFile file = calibration::load_calibration(*options.calibration_path);
    estimator.set_calibration(std::move(file.calibration));
    estimator.set_tolerances(file.tolerances);
  }
  const grid::SensorCatalog catalog = pending_catalog.get();
  const grid::ElementIndex index = pending_index.get();
  const double setup_ms = compute_elapsed_ms(setup_start);

  const bool is_batch = options.updates_path.has_value();
  const ScenarioWriter scenario_writer(network, index, options.solver.thread_count);
  std::vector<double> solve_ms;
  JsonWriter reports;
  sink(format_header(is_batch, network.is_three_phase));
  for (std::size_t scenario_index = 0; scenario_index < scenarios.size(); ++scenario_index) {
    const grid::Scenario& scenario = scenarios[scenario_index];
    const Clock::time_point solve_start = Clock::now();
    estimator.set_topology(scenario.topology_change, index);
    const SnapshotEstimate estimate =
        estimator.estimate_snapshot(compute_readings(catalog, scenario, scenario_index, options));
    solve_ms.push_back(compute_elapsed_ms(solve_start));
    report_divergence(estimate, scenario_index);

    sink(scenario_index == 0 ? "\n" : ",\n");
    network.is_three_phase ? sink(format_phase_scenario(estimate))
                           : scenario_writer.write_scenario(estimate.list_zones(), sink);
    write_snapshot_report(estimate, options.solver.estimator, reports);
  }
  sink(is_batch ? "],\n" : ",\n");
  sink(fmt::format(R"("gridse":{{"setup_ms":{},"solve_ms":[{}],"snapshots":[)", setup_ms, fmt::join(solve_ms, ",")));
  sink(reports.get_text());
  sink("]}}\n");
}

}  // namespace

void run_estimate(const EstimateOptions& options) {
  check_output_path(options);
  grid::Network network =
      grid::load_network(options.network_path, grid::ViolationList::kDefaultLimit, options.solver.thread_count);
  network.is_three_phase = network.is_three_phase || options.is_three_phase;
  const std::vector<grid::Scenario> scenarios =
      options.updates_path ? grid::load_scenarios(*options.updates_path, network, options.solver.thread_count)
                           : std::vector<grid::Scenario>(1);
  write_file_atomically(options.output_path,
                        [&](const ByteSink& sink) { write_estimates(network, scenarios, options, sink); });
}

}  // namespace gridse::offline
