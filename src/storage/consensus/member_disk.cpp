#include "storage/consensus/member_disk.h"

#include <fstream>

#include "common/file_io.h"
#include "storage/directory.h"
#include "storage/etcd/wal_reader.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRedundantMarkerName = "etcd.redundant";
constexpr const char* kCorruptDirectoryName = "etcd.corrupt";
constexpr const char* kExclusionRequestName = "continue-without";

}  // namespace

protocol::LogSummary MemberDisk::summarize_log() const {
  if (!fs::exists(directory_ / kRedundantMarkerName)) {
    return read_log_summary(get_etcd_directory());
  }
  protocol::LogSummary summary;
  summary.set_condition(protocol::LogSummary::REDUNDANT);
  return summary;
}

void MemberDisk::set_redundant(bool is_redundant) {
  create_durable_directory(directory_);
  if (is_redundant) {
    write_file_atomically(directory_ / kRedundantMarkerName, "");
  } else {
    fs::remove(directory_ / kRedundantMarkerName);
  }
  sync_path(directory_);
}

void MemberDisk::discard_log(protocol::LogSummary::Condition condition, bool is_learner) {
  if (is_learner) {
    set_redundant(true);  // First, so that a partly deleted log is never read.
  }
  if (condition == protocol::LogSummary::CORRUPT && fs::exists(get_etcd_directory())) {
    fs::remove_all(directory_ / kCorruptDirectoryName);
    fs::rename(get_etcd_directory(), directory_ / kCorruptDirectoryName);
  }
  fs::remove_all(get_etcd_directory());
  set_redundant(is_learner);
}

void MemberDisk::write_exclusion_request(const std::string& member_name) {
  write_file_atomically(directory_ / kExclusionRequestName, member_name);
}

std::optional<std::string> MemberDisk::read_exclusion_request() const {
  std::ifstream file(directory_ / kExclusionRequestName);
  std::string member_name;
  return std::getline(file, member_name) ? std::optional(member_name) : std::nullopt;
}

bool MemberDisk::remove_exclusion_request() { return fs::remove(directory_ / kExclusionRequestName); }

}  // namespace gridse::storage
