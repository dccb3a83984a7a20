#include "storage/consensus/member_disk.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <iterator>

#include "common/file_io.h"
#include "common/input_error.h"
#include "storage/etcd/wal_reader.h"
#include "storage/etcd/wal_writer.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;
using protocol::LogSummary;

constexpr const char* kRedundantMarkerName = "etcd.redundant";
constexpr const char* kUnusedMarkerName = "etcd.unused";
constexpr const char* kLostDirectoryPrefix = "etcd.lost-";
constexpr std::string_view kMemberCountPrefix = "member-count-";
constexpr const char* kExclusionRequestName = "continue-without";
constexpr const char* kExclusionAcceptanceName = "continue-without.accepted";

void set_marker(const fs::path& path, bool is_present) {
  if (is_present) {
    create_durable_directory(path.parent_path());
    write_file_atomically(path, "", {.is_durable = true});
  } else if (fs::remove(path)) {
    sync_path(path.parent_path());
  }
}

}  // namespace

LogSummary MemberDisk::summarize_log() const {
  LogSummary summary;
  if (fs::exists(directory_ / kRedundantMarkerName)) {
    summary.set_condition(LogSummary::REDUNDANT);
    return summary;
  }
  undo_interrupted_history_change(get_etcd_directory());
  summary = read_log_summary(get_etcd_directory());
  if (summary.condition() == LogSummary::EMPTY && fs::exists(directory_ / kUnusedMarkerName)) {
    summary.set_condition(LogSummary::UNUSED);
  }
  return summary;
}

void MemberDisk::prepare_log(const LogSummary& log, const LogTarget& target) {
  switch (choose_log_action(log, target)) {
    case LogAction::kKeep:
      raise_log_term(get_etcd_directory(), log, target.minimum_term);
      return;
    case LogAction::kChangeHistory:
      // The term comes first, so that no log has a fork's cluster ID with a term from before the fork.
      raise_log_term(get_etcd_directory(), log, target.minimum_term);
      change_log_history(get_etcd_directory(), target.history, target.member_id);
      return;
    case LogAction::kDelete:
      delete_log();
      break;
    case LogAction::kSaveAsCorrupt:
      move_log("etcd.corrupt");
      break;
    case LogAction::kSaveAsSuperseded:
      spdlog::warn(
          "continue-without dropped this member's last entries, up to index {}, which it did not know to be committed; "
          "its log is kept in {}",
          log.last_index(), move_log("etcd.superseded").string());
      break;
    case LogAction::kSaveAsLost:
      spdlog::error(
          "continue-without dropped committed entries, up to index {}; this member's log has them, and is kept in {}",
          log.committed_index(),
          move_log(fmt::format("{}{:016x}-{}", kLostDirectoryPrefix, log.history().cluster_id(), log.last_index()))
              .string());
      break;
  }
  create_empty_log(get_etcd_directory(), target.history, target.member_id, target.minimum_term);
  set_marker(directory_ / kRedundantMarkerName, false);
}

// Renames first, so that a partly deleted log is never read.
void MemberDisk::delete_log() { fs::remove_all(move_log("etcd.deleted")); }

fs::path MemberDisk::move_log(const std::string& name) {
  if (fs::exists(get_etcd_directory())) {
    fs::remove_all(directory_ / name);
    fs::rename(get_etcd_directory(), directory_ / name);
  }
  return directory_ / name;
}

void MemberDisk::mark_redundant() { set_marker(directory_ / kRedundantMarkerName, true); }

void MemberDisk::set_unused(bool is_unused) { set_marker(directory_ / kUnusedMarkerName, is_unused); }

std::optional<fs::path> MemberDisk::find_lost_log() const {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_, error)) {
    if (entry.path().filename().string().starts_with(kLostDirectoryPrefix)) {
      return entry.path();
    }
  }
  return std::nullopt;
}

void MemberDisk::record_member_count(std::size_t member_count) {
  const fs::path path = directory_ / fmt::format("{}{}", kMemberCountPrefix, member_count);
  if (!fs::exists(path)) {
    set_marker(path, true);
  }
}

void MemberDisk::check_member_count(std::size_t member_count) const {
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(kMemberCountPrefix) && name != fmt::format("{}{}", kMemberCountPrefix, member_count)) {
      throw InputError(
          "cluster.toml has {} consensus nodes, but {} belongs to a cluster with {}; the number cannot change: revert "
          "cluster.toml, or restore a backup into a new cluster",
          member_count, directory_.string(), name.substr(kMemberCountPrefix.size()));
    }
  }
}

void MemberDisk::write_exclusion_request(const std::vector<std::string>& member_names) {
  write_file_atomically(directory_ / kExclusionRequestName, fmt::to_string(fmt::join(member_names, "\n")));
}

std::vector<std::string> MemberDisk::read_exclusion_request() const {
  std::ifstream file(directory_ / kExclusionRequestName);
  return {std::istream_iterator<std::string>(file), std::istream_iterator<std::string>()};
}

void MemberDisk::remove_exclusion_request() { fs::remove(directory_ / kExclusionRequestName); }

bool MemberDisk::accept_exclusion_request() {
  std::error_code error;
  fs::rename(directory_ / kExclusionRequestName, directory_ / kExclusionAcceptanceName, error);
  return !error;
}

bool MemberDisk::has_exclusion_acceptance() const { return fs::exists(directory_ / kExclusionAcceptanceName); }

void MemberDisk::remove_exclusion_acceptance() { fs::remove(directory_ / kExclusionAcceptanceName); }

}  // namespace gridse::storage
