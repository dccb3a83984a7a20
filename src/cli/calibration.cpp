#include "cli/subcommand.h"
#include "client/calibration_commands.h"

namespace gridse::cli {
namespace {

void configure_calibration(CLI::App& app) {
  const auto options = std::make_shared<client::CalibrationOptions>();
  const auto add_command = [&](const char* name, const char* description, auto run_command) {
    CLI::App* command = app.add_subcommand(name, description);
    command->add_option("--cluster", options->cluster_file, "The cluster's cluster.json")->required();
    return command->callback([options, run_command] { run_command(*options); });
  };
  app.require_subcommand(1);
  CLI::App* status = add_command("status", "Print its state and its last changes", client::print_calibration_status);
  CLI::App* findings = add_command("findings", "Print the ranked findings as CSV", client::print_findings);
  CLI::App* download = add_command("export", "Write the corrected network, the calibration and the findings",
                                   client::export_calibration);
  CLI::App* freeze = add_command("freeze", "Keep the active calibration until `resume`", client::freeze_calibration);
  CLI::App* resume = add_command("resume", "Let the cluster update the calibration again", client::resume_calibration);
  CLI::App* rollback =
      add_command("rollback", "Restore an earlier calibration and freeze it", client::roll_back_calibration);

  findings->add_option("--feeder", options->feeder_ids, "Only these feeder IDs, separated by commas")->delimiter(',');
  download->add_option("--output", options->output_directory, "The output directory")->required();
  rollback->add_option("--to", options->topology_version,
                       "A topology version with that calibration; 1 has none. By default the last change is undone");
  for (CLI::App* command : {findings, download}) {
    command->add_option("--topology-version", options->topology_version, "By default the newest");
  }
  for (CLI::App* command : {status, findings, freeze, resume, rollback}) {
    command->add_flag("--json", options->prints_json, "Print the gateway's JSON response");
  }
}

const SubcommandRegistration kCalibrationCommand("calibration",
                                                 "Inspect, freeze or roll back a running cluster's calibration",
                                                 configure_calibration);

}  // namespace
}  // namespace gridse::cli
