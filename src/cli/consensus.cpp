#include <fmt/ranges.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "cli/subcommand.h"
#include "cluster/timeouts.h"
#include "common/input_error.h"
#include "storage/consensus/member_disk.h"

namespace gridse::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kMemberPollInterval = 50ms;
// A node that has just started first waits for the stores.
constexpr auto kAcceptanceTimeout = 3s + protocol::kFailureTimeout;

struct Arguments {
  std::vector<std::string> member_names;
  std::filesystem::path data_directory;
  bool accepts_loss = false;
  bool is_no_disk_restored = false;
};

void continue_without_member(const Arguments& arguments) {
  storage::MemberDisk disk(arguments.data_directory);
  disk.remove_exclusion_acceptance();
  bool has_printed_effect = false;
  // The request is repeated, because a starting node discards it.
  for (auto elapsed = 0ms; elapsed < kAcceptanceTimeout && !disk.has_exclusion_acceptance();
       elapsed += kMemberPollInterval) {
    if (const std::optional<storage::ExclusionEffect> effect = disk.read_exclusion_effect()) {
      if (!arguments.accepts_loss && (effect->has_lost_log || !arguments.is_no_disk_restored)) {
        disk.remove_exclusion_request();
        throw InputError(
            "{}. Restore {}, or add {}", effect->description, fmt::join(arguments.member_names, " or "),
            effect->has_lost_log ? "--accept-loss" : "--no-disk-restored if none was, and otherwise --accept-loss");
      }
      if (!std::exchange(has_printed_effect, true)) {
        fmt::print("{}.\n", effect->description);
        std::ignore = std::fflush(stdout);
      }
      disk.write_exclusion_request(arguments.member_names);
    }
    std::this_thread::sleep_for(kMemberPollInterval);
  }
  disk.remove_exclusion_request();
  if (!disk.has_exclusion_acceptance()) {
    throw InputError(
        "the request was not accepted: no consensus node runs in {}, or it does not wait for exactly {}. "
        "`gridse status` prints this command whenever it can help",
        arguments.data_directory.string(), fmt::join(arguments.member_names, " and "));
  }
  fmt::print("The remaining members are recovering without {}. A member rejoins when it returns.\n",
             fmt::join(arguments.member_names, " and "));
}

void configure_consensus(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  app.require_subcommand(1);
  CLI::App& command =
      *app.add_subcommand("continue-without", "Recover a lost quorum without waiting for the named members");
  command.footer(
      "Nothing is lost if the remaining members have their own, current disks. If one of those is empty, corrupt or\n"
      "restored from a copy, acknowledged estimates may be lost. Run this on one remaining member's machine.");
  command.add_option("members", arguments->member_names, "The consensus nodes not to wait for")->required();
  command.add_option("--data-dir", arguments->data_directory, "The data directory of a running consensus node")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_flag("--accept-loss", arguments->accepts_loss,
                   "Continue although a remaining log is empty, corrupt or old");
  command.add_flag("--no-disk-restored", arguments->is_no_disk_restored,
                   "Declare that no remaining member's disk was restored from a copy, which the nodes cannot detect");
  command.callback([arguments] { continue_without_member(*arguments); });
}

const SubcommandRegistration kConsensusCommand("consensus", "Operate on the etcd members", configure_consensus);

}  // namespace
}  // namespace gridse::cli
