#include "storage/etcd/wal_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>

#include "storage/etcd/wal_file.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;
using protocol::LogSummary;

struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct LogState {
  wal::Metadata metadata;
  wal::State raft_state;
  LogPosition last_entry;
  LogPosition last_snapshot;
  // etcd ignores a snapshot until it has stored a commit index that covers it.
  LogPosition last_committed_snapshot;
  // By the index of the term's first entry.
  std::map<std::uint64_t, std::uint64_t> terms = {{0, 0}};
};

void apply_record(const wal::Record& record, LogState& state) {
  if (record.type() == wal::Record::ENTRY) {
    const auto entry = parse_record_data<wal::Entry>(record);
    // It replaces all earlier entries from its index on.
    state.terms.erase(state.terms.upper_bound(entry.index()), state.terms.end());
    if (state.terms.rbegin()->second != entry.term()) {
      state.terms[entry.index()] = entry.term();
    }
    state.last_entry = {entry.term(), entry.index()};
  } else if (record.type() == wal::Record::SNAPSHOT) {
    const auto snapshot = parse_record_data<wal::Snapshot>(record);
    state.last_snapshot = {snapshot.term(), snapshot.index()};
  } else if (record.type() == wal::Record::STATE) {
    state.raft_state = parse_record_data<wal::State>(record);
  } else if (record.type() == wal::Record::METADATA) {
    state.metadata = parse_record_data<wal::Metadata>(record);
  }
  if (state.last_snapshot.index <= state.raft_state.commit_index()) {
    state.last_committed_snapshot = std::max(state.last_committed_snapshot, state.last_snapshot);
  }
}

// A power loss may keep any sectors of the last unsynced write, so records after the end prove no corruption by
// themselves. But etcd syncs after it has appended entries and the state that follows them, and before it appends more.
// Returns whether there are any records; throws if they show that the missing one was synced.
bool check_later_records(const fs::path& path, const WalEnd& end) {
  const std::vector<wal::Record::Type> types = list_later_records(path, end.file_offset);
  const auto state = std::find(std::ranges::find(types, wal::Record::ENTRY), types.end(), wal::Record::STATE);
  if (types.end() - state > 1) {
    throw std::runtime_error(fmt::format("the record at offset {} of {} is incomplete, but later ones were synced",
                                         end.file_offset, path.filename().string()));
  }
  return !types.empty();
}

// The newest file may have no entry yet, so the one before it is read too.
std::optional<WalEnd> read_newest_files(const std::vector<fs::path>& paths, LogState& state) {
  std::optional<WalEnd> end;
  for (std::size_t index = std::max<std::size_t>(paths.size(), 2) - 2; index < paths.size(); ++index) {
    end = read_wal_file(paths[index], [&, previous_end = end](const wal::Record& record) {
      if (previous_end && record.type() == wal::Record::CHECKSUM && record.checksum() != previous_end->checksum) {
        throw std::runtime_error(paths[index].filename().string() + " does not continue the file before it");
      }
      apply_record(record, state);
    });
  }
  return end;
}

LogSummary summarize_files(const fs::path& etcd_directory, std::uint64_t applied_index) {
  const std::vector<fs::path> paths = list_files(get_wal_directory(etcd_directory), ".wal");
  LogState state;
  const std::optional<WalEnd> end = read_newest_files(paths, state);
  const bool has_doubtful_end = end && check_later_records(paths.back(), *end);
  const LogPosition position = std::max(state.last_entry, state.last_committed_snapshot);
  if (position.index == 0 && state.raft_state.term() == 0) {
    if (!list_files(etcd_directory / "member" / "snap", ".snap").empty()) {
      throw std::runtime_error("it has snapshots but no entry");
    }
    return {};
  }
  LogSummary summary;
  summary.set_condition(LogSummary::READABLE);
  summary.set_has_doubtful_end(has_doubtful_end);
  summary.set_last_term(position.term);
  summary.set_last_index(position.index);
  summary.set_committed_index(
      std::max(state.raft_state.commit_index(), std::min(applied_index, state.last_entry.index)));
  summary.set_committed_term(std::max(std::prev(state.terms.upper_bound(summary.committed_index()))->second,
                                      state.last_committed_snapshot.term));
  // etcd stores entries before the state that has their term.
  summary.set_term(std::max(state.raft_state.term(), position.term));
  summary.set_member_id(state.metadata.member_id());
  summary.set_has_stored_history(!state.metadata.history().empty());
  summary.mutable_history()->ParseFromString(state.metadata.history());
  summary.mutable_history()->set_cluster_id(state.metadata.cluster_id());
  return summary;
}

}  // namespace

protocol::ResumePositions read_resume_position(const fs::path& etcd_directory, std::uint64_t minimum_term) {
  LogState state;
  try {
    read_newest_files(list_files(get_wal_directory(etcd_directory), ".wal"), state);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot read the log of the running etcd to its end: {}", error.what());
  }
  protocol::ResumePositions result;
  const auto first = std::ranges::find_if(state.terms, [=](const auto& entry) { return entry.second >= minimum_term; });
  if (first != state.terms.end()) {
    protocol::ResumePositions::Position& position = *result.add_positions();
    position.set_cluster_id(state.metadata.cluster_id());
    position.set_term(first->second);
    position.set_index(first->first);
  }
  return result;
}

LogSummary read_log_summary(const fs::path& etcd_directory, std::uint64_t applied_index) {
  try {
    return summarize_files(etcd_directory, applied_index);
  } catch (const std::runtime_error& error) {
    spdlog::error("the etcd log in {} is corrupt: {}", etcd_directory.string(), error.what());
    LogSummary summary;
    summary.set_condition(LogSummary::CORRUPT);
    return summary;
  }
}

}  // namespace gridse::storage
