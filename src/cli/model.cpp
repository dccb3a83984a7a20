#include "cli/subcommand.h"
#include "client/model_commands.h"

namespace gridse::cli {
namespace {

struct ModelArguments {
  client::ModelOptions options;
  std::filesystem::path network_file;
  std::optional<std::int64_t> topology_version;
};

void configure_model(CLI::App& app) {
  const auto arguments = std::make_shared<ModelArguments>();
  app.require_subcommand(1);
  CLI::App* activate = app.add_subcommand("activate", "Validate a network file, activate it and print what changed");
  activate->add_option("network", arguments->network_file, "The new NETWORK.json")->required();
  activate->add_flag("--accept-loss", arguments->options.accepts_loss,
                     "If a restore has lost the current statuses, taps and sensor exclusions, use the file's");
  activate->callback([arguments] { client::activate_model(arguments->options, arguments->network_file); });

  CLI::App* rollback = app.add_subcommand("rollback", "Activate an earlier model again");
  rollback->add_option("--to", arguments->topology_version,
                       "A topology version with that model; by default the last one with the previous model");
  rollback->callback([arguments] { client::roll_back_model(arguments->options, arguments->topology_version); });

  CLI::App* list = app.add_subcommand("list", "List the activations, newest first");
  list->callback([arguments] { client::list_models(arguments->options); });

  for (CLI::App* command : {activate, rollback, list}) {
    command->add_option("--cluster", arguments->options.cluster_file, "The cluster's cluster.json")->required();
    command->add_flag("--json", arguments->options.prints_json, "Print the gateway's JSON response");
  }
  for (CLI::App* command : {activate, rollback}) {
    command->add_flag("--dry-run", arguments->options.is_dry_run, "Only validate the model and print the difference");
    command->footer(
        "Elements of both models keep their current statuses and taps, and excluded sensors stay excluded.");
  }
}

const SubcommandRegistration kModelCommand("model", "Replace the network model of a running cluster", configure_model);

}  // namespace
}  // namespace gridse::cli
