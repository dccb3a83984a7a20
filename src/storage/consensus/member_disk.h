#pragma once

// The data directory of a consensus node. Methods throw std::runtime_error.
//
//   etcd-v2/           etcd's data directory
//   etcd.current       see log_continuity.h
//   etcd.progress      the last applied index and time that the node saw, as a check on etcd-v2/
//   etcd.resumes       a ResumePositions message, after its digest
//   etcd.unused        present from the agreement to create the cluster until the member first votes
//   etcd.redundant     present while etcd-v2/ belongs to a member ID that release 0.1.0 removed or had not promoted
//   etcd.corrupt/      the last etcd-v2/ that was replaced as corrupt
//   etcd.superseded/   the last etcd-v2/ whose final entries a forced recovery dropped
//   etcd.lost-ID/      each etcd-v2/ whose committed entries the cluster has dropped; only the operator deletes it
//   etcd.log           etcd's output; etcd.log.1 is that of the previous run
//   member-count-N     empty; N is the number of consensus nodes with which the member has voted
//   continue-without   an operator's request, which the node accepts by adding the suffix .accepted
//   continue-without.effect   what that request would drop, while the node waits for one

#include <filesystem>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "storage/consensus/recovery.h"
#include "storage/directory.h"

namespace gridse::storage {

class MemberDisk {
 public:
  explicit MemberDisk(std::filesystem::path data_directory) : directory_(std::move(data_directory)) {}

  [[nodiscard]] std::filesystem::path get_etcd_directory() const { return directory_ / kEtcdDirectoryName; }
  [[nodiscard]] std::filesystem::path get_output_path() const { return directory_ / "etcd.log"; }

  // Changes no file, and does not compare the log with the database.
  [[nodiscard]] protocol::LogSummary summarize_running_log() const;
  // Call these three only while etcd is stopped. The summary's `is_current` is false. A log that ends before an
  // entry that the member has applied is CORRUPT.
  [[nodiscard]] protocol::LogSummary summarize_log() const;
  // Applies choose_log_action.
  void prepare_log(const protocol::LogSummary& log, const LogTarget& target);
  // Keeps a corrupt log under another name.
  void discard_log(const protocol::LogSummary& log);

  // Not durable, and ignores failures: an older record is still true.
  void record_progress(std::uint64_t applied_index, std::int64_t wall_time_ms);

  // An absent or corrupt file has no positions. The write ignores failures.
  [[nodiscard]] protocol::ResumePositions read_resume_positions() const;
  void write_resume_positions(const protocol::ResumePositions& positions);

  void mark_redundant();
  void set_unused(bool is_unused);
  [[nodiscard]] std::optional<std::filesystem::path> find_lost_log() const;
  // Returns the end of that log, with `is_lost_log`.
  [[nodiscard]] std::optional<protocol::AppliedPosition> find_lost_log_end() const;

  void record_member_count(std::size_t member_count);
  // Throws InputError if a count other than `member_count` is recorded.
  void check_member_count(std::size_t member_count) const;

  // Ignores failures. Deletes the file if `effect` is empty.
  void write_exclusion_effect(const std::optional<ExclusionEffect>& effect);
  [[nodiscard]] std::optional<ExclusionEffect> read_exclusion_effect() const;
  void write_exclusion_request(const std::vector<std::string>& member_names);
  // Returns no names if there is no request.
  [[nodiscard]] std::vector<std::string> read_exclusion_request() const;
  void remove_exclusion_request();
  // Returns false if the request was removed meanwhile.
  bool accept_exclusion_request();
  [[nodiscard]] bool has_exclusion_acceptance() const;
  void remove_exclusion_acceptance();

 private:
  // Renames etcd's directory, if it exists, to `name`. Returns the new path.
  std::filesystem::path move_log(const std::string& name);

  std::filesystem::path directory_;
};

}  // namespace gridse::storage
