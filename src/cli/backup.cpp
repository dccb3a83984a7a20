#include <fmt/format.h>

#include "backup/backup_client.h"
#include "cli/subcommand.h"
#include "node/resources.h"

namespace gridse::cli {
namespace {

using backup::BackupClient;
using backup::BackupDirectory;
using backup::TransferSummary;

struct BackupArguments {
  std::filesystem::path directory;
  std::filesystem::path cluster_file;
  bool should_verify = false;
  bool allows_missing_blobs = false;
};

using Action = TransferSummary (*)(BackupDirectory&, const BackupArguments&);

TransferSummary create_backup(BackupDirectory& directory, const BackupArguments& arguments) {
  BackupClient client(arguments.cluster_file);
  return directory.update_backup(client, arguments.should_verify);
}

TransferSummary verify_backup(BackupDirectory& directory, const BackupArguments& /*arguments*/) {
  return directory.verify_backup();
}

TransferSummary restore_backup(BackupDirectory& directory, const BackupArguments& arguments) {
  return BackupClient(arguments.cluster_file).restore_backup(directory, arguments.allows_missing_blobs);
}

void run_action(Action action, std::string_view verb, const BackupArguments& arguments) {
  const node::DirectoryLock lock(arguments.directory);
  BackupDirectory directory(arguments.directory);
  const TransferSummary summary = action(directory, arguments);
  const protocol::Checkpoint checkpoint = directory.load_checkpoint();
  fmt::print("{} {} blobs ({:.1f} MB). The backup ends at snapshot {} and topology version {}.\n", verb,
             summary.blob_count, static_cast<double>(summary.byte_count) / 1e6,
             get_commit_head(checkpoint).record.snapshot_id(), get_topology_head(checkpoint).record.version());
  if (summary.accepted_loss_count > 0) {
    fmt::print(stderr, "warning: the backup lacks {} blobs whose loss an operator has accepted\n",
               summary.accepted_loss_count);
  }
  if (summary.missing_blobs.blob_count > 0) {
    fmt::print(stderr, "warning: {}\n", summary.missing_blobs.format_message());
  }
}

void configure_backup(CLI::App& app) {
  const auto arguments = std::make_shared<BackupArguments>();
  const auto add_command = [&](const char* name, const char* description, Action action, const char* verb) {
    return app.add_subcommand(name, description)->callback([=] { run_action(action, verb, *arguments); });
  };
  app.require_subcommand(1);
  CLI::App* create = add_command("create", "Create or update the backup of a running cluster", create_backup, "Copied");
  CLI::App* verify = add_command("verify", "Check that a backup is complete and intact", verify_backup, "Verified");
  CLI::App* restore = add_command("restore", "Load a backup into a cluster that was created with --await-restore",
                                  restore_backup, "Restored");
  create->add_option("directory", arguments->directory, "A new or empty directory, or an earlier backup")->required();
  create->add_flag("--verify", arguments->should_verify,
                   "Also check the blobs copied earlier, and replace corrupt ones");
  restore->add_flag("--allow-missing", arguments->allows_missing_blobs,
                    "Restore the rest of a backup that lacks blobs");
  for (CLI::App* command : {verify, restore}) {
    command->add_option("directory", arguments->directory, "The backup")->required()->check(CLI::ExistingDirectory);
  }
  for (CLI::App* command : {create, restore}) {
    command->add_option("--cluster", arguments->cluster_file, "A cluster.json with an admin token")->required();
  }
}

const SubcommandRegistration kBackupCommand("backup", "Create, verify and restore backups", configure_backup);

}  // namespace
}  // namespace gridse::cli
