#include "offline/estimate_command.h"

#include <chrono>

#include "common/error_context.h"
#include "grid/json/dataset_writer.h"
#include "grid/network_json.h"
#include "grid/scenario.h"
#include "offline/element_output.h"
#include "offline/snapshot_report.h"

namespace gridse::offline {
namespace {

using Clock = std::chrono::steady_clock;

double compute_elapsed_ms(Clock::time_point start) {
  return std::chrono::duration<double, std::milli>(Clock::now() - start).count();
}

void check_output_path(const EstimateOptions& options) {
  for (const std::filesystem::path& input_path : {options.network_path, options.updates_path.value_or("")}) {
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

// Writes each scenario as soon as it is solved, so that a long batch holds one estimate at a time.
void write_estimates(const grid::Network& network, const std::vector<grid::Scenario>& scenarios,
                     const EstimateOptions& options, const ByteSink& sink) {
  const Clock::time_point setup_start = Clock::now();
  const grid::ElementIndex index(network);
  const grid::SensorCatalog catalog(network);
  SnapshotEstimator estimator(network, index, options.solver);
  const double setup_ms = compute_elapsed_ms(setup_start);

  const bool is_batch = options.updates_path.has_value();
  std::vector<double> solve_ms;
  JsonWriter reports;
  JsonWriter writer;
  writer.begin_object();
  grid::write_dataset_header("sym_output", is_batch, writer);
  writer.write_raw(is_batch ? R"("attributes":{},"data":[)" : R"("attributes":{},"data":)");
  reports.begin_array();
  for (const grid::Scenario& scenario : scenarios) {
    const Clock::time_point solve_start = Clock::now();
    estimator.set_topology(scenario.topology_change);
    const SnapshotEstimate estimate =
        estimator.estimate_snapshot(compute_readings(catalog, scenario, solve_ms.size(), options));
    solve_ms.push_back(compute_elapsed_ms(solve_start));

    const std::vector<ZoneEstimate> zones = estimate.list_zones();
    write_element_outputs(index, zones, writer, sink);
    write_snapshot_report(zones, reports);
  }
  reports.end_array();
  if (is_batch) {
    writer.end_array();
  }

  writer.begin_line();
  writer.write_key("gridse");
  writer.begin_object();
  writer.write_member("setup_ms", setup_ms);
  writer.write_member("solve_ms", solve_ms);
  writer.write_key("snapshots");
  writer.write_raw(reports.get_text());
  writer.end_object();
  writer.end_object();
  sink(writer.take_text() + '\n');
}

}  // namespace

void run_estimate(const EstimateOptions& options) {
  check_output_path(options);
  const grid::Network network = grid::load_network(options.network_path);
  const std::vector<grid::Scenario> scenarios =
      options.updates_path ? grid::load_scenarios(*options.updates_path, network) : std::vector<grid::Scenario>(1);
  write_file_atomically(options.output_path,
                        [&](const ByteSink& sink) { write_estimates(network, scenarios, options, sink); });
}

}  // namespace gridse::offline
