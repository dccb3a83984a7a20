#include "storage/consensus/member_disk.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <iterator>
#include <sstream>

#include "common/file_io.h"
#include "common/input_error.h"
#include "storage/etcd/checksum.h"
#include "storage/etcd/database_file.h"
#include "storage/etcd/wal_reader.h"
#include "storage/etcd/wal_writer.h"
#include "storage/message_file.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;
using protocol::LogSummary;

constexpr const char* kRedundantMarkerName = "etcd.redundant";
constexpr const char* kUnusedMarkerName = "etcd.unused";
constexpr const char* kLostDirectoryPrefix = "etcd.lost-";
constexpr std::string_view kMemberCountPrefix = "member-count-";
// The most that release 0.1.0 supported. It recorded no count.
constexpr std::size_t kFirstReleaseMemberCount = 3;
constexpr const char* kExclusionRequestName = "continue-without";
constexpr const char* kExclusionAcceptanceName = "continue-without.accepted";
constexpr const char* kExclusionEffectName = "continue-without.effect";
constexpr const char* kProgressName = "etcd.progress";
constexpr const char* kResumesName = "etcd.resumes";

struct Progress {
  std::uint64_t applied_index = 0;
  std::int64_t wall_time_ms = 0;
};

// The length is constant, so that one write within a sector replaces the previous record.
std::string format_progress(const Progress& progress) {
  const std::string text = fmt::format("{:20} {:20}", progress.applied_index, progress.wall_time_ms);
  return fmt::format("{} {:08x}", text, extend_checksum(0, text));
}

Progress read_progress(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  Progress progress;
  std::istringstream(line) >> progress.applied_index >> progress.wall_time_ms;
  return line == format_progress(progress) ? progress : Progress();
}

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
  const std::uint64_t database_index = read_applied_index(get_etcd_directory()).value_or(0);
  summary = read_log_summary(get_etcd_directory(), database_index);
  if (summary.condition() != LogSummary::CORRUPT && summary.last_index() == 0 &&
      fs::exists(directory_ / kUnusedMarkerName)) {
    const std::uint64_t term = summary.term();
    summary.Clear();
    summary.set_condition(LogSummary::UNUSED);
    summary.set_term(term);
  }
  // etcd syncs an entry before it applies it. It would skip the new entries that replace the missing ones.
  const Progress progress = read_progress(directory_ / kProgressName);
  if (const std::uint64_t applied_index = std::max(progress.applied_index, database_index);
      summary.condition() == LogSummary::READABLE && applied_index > summary.last_index()) {
    spdlog::error("the etcd log in {} is corrupt: it ends at index {}, but the member has applied index {}",
                  get_etcd_directory().string(), summary.last_index(), applied_index);
    summary.Clear();
    summary.set_condition(LogSummary::CORRUPT);
  }
  summary.set_last_vote_time_ms(progress.wall_time_ms);
  return summary;
}

LogSummary MemberDisk::summarize_running_log() const {
  LogSummary summary = read_log_summary(get_etcd_directory());
  summary.set_last_vote_time_ms(read_progress(directory_ / kProgressName).wall_time_ms);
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
    case LogAction::kSaveAsCorrupt:
      discard_log(log);
      break;
    case LogAction::kSaveAsSuperseded:
      spdlog::warn(
          "continue-without dropped this member's last entries, up to index {}, which it did not know to be committed; "
          "its log is kept in {}",
          log.last_index(), move_log("etcd.superseded").string());
      break;
    case LogAction::kSaveAsLost:
      spdlog::error(
          "the cluster has dropped committed entries, up to index {}; this member's log has them, and is kept in {}",
          log.committed_index(),
          move_log(fmt::format("{}{:016x}-{}", kLostDirectoryPrefix, log.history().cluster_id(), log.last_index()))
              .string());
      break;
  }
  create_empty_log(get_etcd_directory(), target.history, target.member_id, target.minimum_term);
  set_marker(directory_ / kRedundantMarkerName, false);
}

void MemberDisk::discard_log(const LogSummary& log) {
  if (log.condition() == LogSummary::CORRUPT) {
    move_log("etcd.corrupt");
  } else {
    fs::remove_all(move_log("etcd.deleted"));  // Renames first, so that a partly deleted log is never read.
  }
}

fs::path MemberDisk::move_log(const std::string& name) {
  if (fs::exists(get_etcd_directory())) {
    fs::remove_all(directory_ / name);
    fs::rename(get_etcd_directory(), directory_ / name);
  }
  set_marker(directory_ / kProgressName, false);
  return directory_ / name;
}

void MemberDisk::record_progress(std::uint64_t applied_index, std::int64_t wall_time_ms) {
  overwrite_file(directory_ / kProgressName, format_progress({applied_index, wall_time_ms}) + '\n');
}

protocol::ResumePositions MemberDisk::read_resume_positions() const {
  protocol::ResumePositions positions;
  load_message_file(directory_ / kResumesName, positions);
  return positions;
}

void MemberDisk::write_resume_positions(const protocol::ResumePositions& positions) {
  save_message_file(directory_ / kResumesName, positions.SerializeAsString());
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

std::optional<protocol::AppliedPosition> MemberDisk::find_lost_log_end() const {
  const std::optional<fs::path> path = find_lost_log();
  if (!path) {
    return std::nullopt;
  }
  std::istringstream name(path->filename().string().substr(std::string_view(kLostDirectoryPrefix).size()));
  std::uint64_t cluster_id = 0;
  std::uint64_t index = 0;
  char separator = 0;
  name >> std::hex >> cluster_id >> separator >> std::dec >> index;
  protocol::AppliedPosition end;
  end.set_is_lost_log(true);
  end.set_cluster_id(cluster_id);
  end.set_index(index);
  return end;
}

void MemberDisk::record_member_count(std::size_t member_count) {
  const fs::path path = directory_ / fmt::format("{}{}", kMemberCountPrefix, member_count);
  if (!fs::exists(path)) {
    set_marker(path, true);
  }
}

void MemberDisk::check_member_count(std::size_t member_count) const {
  std::optional<std::string> recorded_count;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
    if (const std::string name = entry.path().filename(); name.starts_with(kMemberCountPrefix)) {
      recorded_count = name.substr(kMemberCountPrefix.size());
    }
  }
  // A later release leaves one of these signs before it records the count.
  if (!recorded_count && member_count > kFirstReleaseMemberCount && !fs::exists(directory_ / kUnusedMarkerName)) {
    if (const LogSummary log = read_log_summary(get_etcd_directory());
        log.condition() == LogSummary::READABLE && !log.has_stored_history()) {
      recorded_count = fmt::format("at most {}", kFirstReleaseMemberCount);
    }
  }
  if (recorded_count && recorded_count != std::to_string(member_count)) {
    throw InputError(
        "cluster.toml has {} consensus nodes, but {} belongs to a cluster with {}; the number cannot change: revert "
        "cluster.toml, or restore a backup into a new cluster",
        member_count, directory_.string(), *recorded_count);
  }
}

void MemberDisk::write_exclusion_effect(const std::optional<ExclusionEffect>& effect) try {
  const fs::path path = directory_ / kExclusionEffectName;
  if (!effect) {
    fs::remove(path);
  } else if (effect != read_exclusion_effect()) {
    write_file_atomically(path, fmt::format("{:d} {}\n", effect->has_lost_log, effect->description));
  }
} catch (const std::system_error& error) {
  spdlog::debug("cannot write {}: {}", kExclusionEffectName, error.what());
}

std::optional<ExclusionEffect> MemberDisk::read_exclusion_effect() const {
  std::ifstream file(directory_ / kExclusionEffectName);
  ExclusionEffect effect;
  return std::getline(file >> effect.has_lost_log >> std::ws, effect.description) ? std::optional(effect)
                                                                                  : std::nullopt;
}

void MemberDisk::write_exclusion_request(const std::vector<std::string>& member_names) {
  const fs::path path = directory_ / kExclusionRequestName;
  write_file_atomically(path, fmt::to_string(fmt::join(member_names, "\n")));
  // The node may run as another user, whatever the umask is. It may also have accepted the request already.
  std::error_code ignored_error;
  fs::permissions(path, fs::perms::group_read | fs::perms::others_read,
                  fs::perm_options::add | fs::perm_options::nofollow, ignored_error);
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
