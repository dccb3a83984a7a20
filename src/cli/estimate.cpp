#include "cli/solver_options.h"
#include "offline/estimate_command.h"

namespace gridse::cli {
namespace {

void configure_estimate(CLI::App& command) {
  const auto options = std::make_shared<offline::EstimateOptions>();
  command.add_option("network", options->network_path, "Network, as a power-grid-model input dataset")->required();
  command.add_option("--updates", options->updates_path, "Snapshots, as an update dataset");
  command.add_option("--output", options->output_path, "Path of the output dataset to write")->required();
  command.add_flag("--three-phase", options->is_three_phase, "Estimate per phase, as if gridse.three_phase were true");
  add_solver_options(command, options->solver);
  command.add_flag("--converge", options->solver.converge, "Repeat the pass until it reaches the centralized optimum");
  command.add_flag_callback(
      "--keep-bad-data", [options] { options->solver.estimator.reject_bad_data = false; }, "Reject no reading");
  command.add_option("--calibration", options->calibration_path, "Apply this output of gridse calibrate")
      ->excludes("--keep-bad-data");
  command.add_flag("--keep-unlisted-values", options->keep_unlisted_values,
                   "Reuse the network file's readings where a snapshot gives none");
  command.add_flag("--weights", options->solver.estimator.report_weights,
                   "List the mean and covariance with which each row entered the estimate");
  command
      .add_option("--stale-feeder", options->solver.estimator.stale_feeder_ids,
                  "Leave out this feeder, as if it had missed the deadline")
      ->allow_extra_args(false);
  command
      .add_option("--stale-zone", options->solver.estimator.stale_zone_ids,
                  "Leave out these zones, separated by commas, as if they had missed the deadline")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.callback([options] { offline::run_estimate(*options); });
}

const SubcommandRegistration kEstimateCommand("estimate", "Estimate snapshots from files, in one process",
                                              configure_estimate);

}  // namespace
}  // namespace gridse::cli
