#include "storage/consensus/member_disk.h"

#include <fstream>

#include "common/file_io.h"
#include "storage/directory.h"
#include "storage/etcd/wal_reader.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;
using protocol::LogSummary;

constexpr const char* kRedundantMarkerName = "etcd.redundant";
constexpr const char* kDiscardedMarkerName = "etcd.discarded";
constexpr const char* kCorruptDirectoryName = "etcd.corrupt";
constexpr const char* kExclusionRequestName = "continue-without";
constexpr const char* kExclusionAcceptanceName = "continue-without.accepted";

void set_marker(const fs::path& path, bool is_present) {
  create_durable_directory(path.parent_path());
  if (is_present) {
    write_file_atomically(path, "");
  } else {
    fs::remove(path);
  }
  sync_path(path.parent_path());
}

}  // namespace

LogSummary MemberDisk::summarize_log() const {
  const bool is_redundant = fs::exists(directory_ / kRedundantMarkerName);
  LogSummary summary = is_redundant ? LogSummary() : read_log_summary(get_etcd_directory());
  if (is_redundant || (summary.condition() == LogSummary::EMPTY && fs::exists(directory_ / kDiscardedMarkerName))) {
    summary.set_condition(LogSummary::REDUNDANT);
  }
  return summary;
}

void MemberDisk::set_redundant(bool is_redundant) { set_marker(directory_ / kRedundantMarkerName, is_redundant); }

void MemberDisk::discard_log(LogSummary::Condition condition, bool is_learner) {
  if (is_learner) {
    set_redundant(true);  // First, so that a partly deleted log is never read.
  } else if (condition == LogSummary::REDUNDANT) {
    set_marker(directory_ / kDiscardedMarkerName, true);
  }
  if (condition == LogSummary::CORRUPT && fs::exists(get_etcd_directory())) {
    fs::remove_all(directory_ / kCorruptDirectoryName);
    fs::rename(get_etcd_directory(), directory_ / kCorruptDirectoryName);
  }
  fs::remove_all(get_etcd_directory());
  set_redundant(is_learner);
}

void MemberDisk::record_voting() { fs::remove(directory_ / kDiscardedMarkerName); }

void MemberDisk::write_exclusion_request(const std::string& member_name) {
  write_file_atomically(directory_ / kExclusionRequestName, member_name);
}

std::optional<std::string> MemberDisk::read_exclusion_request() const {
  std::ifstream file(directory_ / kExclusionRequestName);
  std::string member_name;
  return std::getline(file, member_name) ? std::optional(member_name) : std::nullopt;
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
