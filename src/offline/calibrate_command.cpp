#include "offline/calibrate_command.h"

#include "calibration/corrected_network.h"
#include "calibration/feeder_calibrator.h"
#include "calibration/text_formats.h"
#include "common/error_context.h"
#include "common/file_io.h"
#include "common/parallel_for.h"
#include "estimation/pass_cost.h"
#include "grid/network_json.h"
#include "grid/scenario.h"

namespace gridse::offline {
namespace {

// CPU time is not scarce here, so each window ends with a fit.
constexpr calibration::CalibratorOptions kCalibratorOptions{.refit_growth = 1};

void check_output_paths(const CalibrateOptions& options) {
  std::set paths{std::filesystem::weakly_canonical(std::filesystem::absolute(options.network_path)),
                 std::filesystem::weakly_canonical(std::filesystem::absolute(options.updates_path))};
  for (const auto& [name, path] :
       {std::pair("--output", std::optional(options.output_path)), std::pair("--findings", options.findings_path),
        std::pair("--corrected-network", options.corrected_network_path)}) {
    if (path && !paths.insert(std::filesystem::weakly_canonical(std::filesystem::absolute(*path))).second)
      throw InputError("{}: {} is also an input file or another output", name, path->string());
  }
}

// `readings` is by reading index, and includes the frozen values.
std::vector<calibration::Proposal> sample_feeders(const SnapshotEstimate& estimate,
                                                  std::span<const grid::Reading> readings, std::int64_t snapshot_id,
                                                  const calibration::Calibration& stored, unsigned thread_count,
                                                  std::map<Id, calibration::FeederCalibrator>& calibrators) {
  const std::vector<grid::PlannedFeeder>& feeders = estimate.plan.feeders;
  for (const grid::PlannedFeeder& feeder : feeders) calibrators.try_emplace(feeder.id, kCalibratorOptions);
  const auto feeder_readings = estimate.plan.split_readings(readings);
  std::vector<std::optional<calibration::Proposal>> outcomes(feeders.size());
  visit_in_parallel(feeders.size(), thread_count, [&](std::size_t index) {
    const calibration::Sample sample{snapshot_id, feeders[index].plan->zones, feeder_readings[index],
                                     estimate.results[index].zones, *estimate.tolerances};
    outcomes[index] = calibrators.at(feeders[index].id).add_sample(sample);
    if (!outcomes[index]) outcomes[index] = calibration::remove_obsolete_entries(stored, sample);
  });
  std::vector<calibration::Proposal> proposals;
  for (std::optional<calibration::Proposal>& outcome : outcomes) {
    if (outcome) proposals.push_back(std::move(*outcome));
  }
  return proposals;
}

}  // namespace

std::string run_calibrate(const CalibrateOptions& options) {
  check_output_paths(options);
  const unsigned thread_count = options.solver.thread_count;
  const grid::Network network =
      grid::load_network(options.network_path, grid::ViolationList::kDefaultLimit, thread_count);
  if (options.corrected_network_path && network.is_three_phase)
    throw InputError("--corrected-network: {}", calibration::kPerPhaseNetworkMessage);
  const std::vector<grid::Scenario> scenarios = grid::load_scenarios(options.updates_path, network, thread_count);
  if (const std::size_t minimum = 2UL * kCalibratorOptions.window_size; scenarios.size() < minimum) {
    throw InputError("{}: a calibration needs at least {} snapshots, got {}", options.updates_path.string(), minimum,
                     scenarios.size());
  }
  const grid::SensorCatalog catalog(network);
  const grid::ElementIndex index(network);
  SnapshotEstimator estimator(network, options.solver);
  estimation::check_pass_cost(estimator.get_plan().get_feeder_plans(), options.solver.thread_count);
  std::map<Id, calibration::FeederCalibrator> calibrators;
  std::set<Id> calibrated_ids;
  calibration::CalibrationFile file;
  for (std::int64_t scenario_index = 0; const grid::Scenario& scenario : scenarios) {
    estimator.set_topology(scenario.topology_change, index);
    const std::vector<grid::Reading> readings = call_with_error_context(
        fmt::format("{}: scenario {}", options.updates_path.string(), scenario_index),
        [&] { return grid::compute_snapshot_readings(catalog, scenario.sensors, grid::UnlistedValues::kDrop); });
    const SnapshotEstimate estimate = estimator.estimate_snapshot(readings);
    file.tolerances = *estimate.tolerances;
    const auto proposals =
        sample_feeders(estimate, readings, scenario_index++, file.calibration, thread_count, calibrators);
    if (proposals.empty()) continue;
    for (const calibration::Proposal& proposal : proposals) calibrated_ids.insert(proposal.feeder_id);
    calibration::merge_proposals(proposals, file.calibration);
    estimator.set_calibration(file.calibration);
  }

  write_file_atomically(options.output_path, calibration::format_calibration_json(file));
  if (options.findings_path)
    write_file_atomically(*options.findings_path, calibration::format_findings_csv(file.calibration.findings));
  if (options.corrected_network_path) {
    write_file_atomically(*options.corrected_network_path,
                          grid::format_network(calibration::correct_network(
                              file.calibration, network, file.tolerances[grid::Tolerance::kResistance])));
  }
  return fmt::format("calibrated feeders: {} of {}; snapshots: {}; findings: {}", calibrated_ids.size(),
                     calibrators.size(), scenarios.size(), file.calibration.findings.size());
}

}  // namespace gridse::offline
