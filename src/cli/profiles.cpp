#include "cli/subcommand.h"
#include "client/profile_commands.h"

namespace gridse::cli {
namespace {

void configure_profiles(CLI::App& app) {
  const auto options = std::make_shared<client::ProfileOptions>();
  app.require_subcommand(1);
  CLI::App* upload = app.add_subcommand("upload", "Merge a file of interval energy into the load profiles");
  upload->add_option("meters", options->meter_file, "CSV with the columns load, start and kwh")->required();
  upload->add_option("--time-zone", options->time_zone,
                     "The network's, such as Europe/Oslo; the first upload needs it");
  upload->add_option("--interval-minutes", options->interval_minutes, "Of the rows without `minutes`")
      ->check(CLI::Range(1, 60));
  upload->add_flag("--dry-run", options->is_dry_run, "Only validate the file");
  upload->callback([options] { client::upload_meter_file(*options); });
  CLI::App* remove = app.add_subcommand("remove", "Return every load to its specified power");
  remove->callback([options] { client::remove_load_profiles(*options); });
  for (CLI::App* command : {upload, remove}) {
    command->add_option("--cluster", options->cluster_file, "The cluster's cluster.json")->required();
  }
}

const SubcommandRegistration kProfilesCommand("profiles",
                                              "Give the loads of a running cluster profiles from meter data",
                                              configure_profiles);

}  // namespace
}  // namespace gridse::cli
