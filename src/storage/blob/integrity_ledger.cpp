#include "storage/blob/integrity_ledger.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "cluster/stable_hash.h"
#include "storage/blob/segment_pool.h"
#include "storage/message_file.h"

namespace gridse::storage {
namespace {

using protocol::BlobReference;
using protocol::SegmentId;

constexpr const char* kFileName = "integrity";
// About 30 s. The file has an entry for every segment.
constexpr std::uint64_t kMaintenanceRunsPerSave = 64;
constexpr int kMaxMissingBlobCount = 1024;

// Returns 0 for an absent file.
std::uint64_t hash_file_state(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) {
    return 0;
  }
  return protocol::hash_bytes(
      fmt::format("{} {} {}.{}", status.st_size, status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec), 0);
}

}  // namespace

IntegrityLedger::~IntegrityLedger() {
  try {
    if (maintenance_count_ > 0) {
      save_file();
    }
  } catch (const std::exception& error) {
    spdlog::warn("cannot save the file {}: {}", kFileName, error.what());
  }
}

void IntegrityLedger::load_file(const std::vector<SegmentId>& segment_ids) {
  const std::scoped_lock lock(mutex_);
  load_message_file(directory_ / kFileName, contents_);
  const auto recorded_states = std::exchange(*contents_.mutable_checked_segments(), {});
  for (const SegmentId id : segment_ids) {
    const IntegrityFile::FileStates states = read_file_states(id);
    if (const auto recorded = recorded_states.find(id); recorded != recorded_states.end() &&
                                                        recorded->second.log() == states.log() &&
                                                        recorded->second.index() == states.index()) {
      (*contents_.mutable_checked_segments())[id] = states;
    } else {
      unchecked_ids_.insert(id);
    }
  }
  for (const auto& [id, sample] : contents_.sample_blobs()) {
    if (contents_.checked_segments().count(id) == 0) {
      unchecked_ids_.insert(id);
    }
  }
  update_counts();
}

void IntegrityLedger::track_change(SegmentId id, const std::function<void()>& change) {
  const std::string path = get_segment_path(directory_, id);
  auto& checked_segments = *contents_.mutable_checked_segments();
  const std::uint64_t previous_state = hash_file_state(path);
  if (const std::scoped_lock lock(mutex_); previous_state == 0 && !unchecked_ids_.contains(id)) {
    checked_segments[id].Clear();
  } else if (const auto entry = checked_segments.find(id);
             entry == checked_segments.end() || entry->second.log() != previous_state) {
    mark_segment_unchecked(id);
  }
  const auto record_state = [&] {
    const std::uint64_t state = hash_file_state(path);
    const std::scoped_lock lock(mutex_);
    if (const auto entry = checked_segments.find(id); entry != checked_segments.end() && state != previous_state) {
      entry->second.set_log(state);
      changed_ids_.insert(id);
      has_changes_ = true;
      // No other segment takes long to check after a crash.
      has_urgent_changes_ = has_urgent_changes_ || id == protocol::kPermanentSegmentId;
    }
  };
  try {
    change();
  } catch (const std::exception&) {
    record_state();
    throw;
  }
  record_state();
}

void IntegrityLedger::record_corruption() {
  const std::scoped_lock lock(mutex_);
  if (!is_checking_all_segments_) {
    while (!contents_.checked_segments().empty()) {
      mark_segment_unchecked(contents_.checked_segments().begin()->first);
    }
    is_checking_all_segments_ = !unchecked_ids_.empty();
    has_urgent_changes_ = true;
  }
}

void IntegrityLedger::add_missing_blob(const BlobReference& reference) {
  const std::scoped_lock lock(mutex_);
  if (contents_.missing_blobs_size() < kMaxMissingBlobCount) {
    *contents_.add_missing_blobs() = reference;
    has_urgent_changes_ = true;
    update_counts();
  }
}

void IntegrityLedger::erase_missing_blobs(const std::function<bool(const BlobReference&)>& is_resolved) {
  std::unique_lock lock(mutex_);
  const auto candidates = contents_.missing_blobs();
  lock.unlock();
  std::set<std::string> resolved_keys;
  for (const BlobReference& reference : candidates) {
    if (is_resolved(reference)) {
      resolved_keys.insert(reference.SerializeAsString());
    }
  }
  lock.lock();
  auto& blobs = *contents_.mutable_missing_blobs();
  const auto is_erased = [&](const BlobReference& blob) { return resolved_keys.contains(blob.SerializeAsString()); };
  auto& samples = *contents_.mutable_sample_blobs();
  for (auto sample = samples.begin(); sample != samples.end();) {  // It may be a reference that no store ever had.
    sample = is_erased(sample->second) ? samples.erase(sample) : std::next(sample);
  }
  blobs.erase(std::remove_if(blobs.begin(), blobs.end(), is_erased), blobs.end());
  has_changes_ = has_changes_ || !resolved_keys.empty();
  update_counts();
}

void IntegrityLedger::add_sample_blob(const BlobReference& reference) {
  const std::scoped_lock lock(mutex_);
  if (const SegmentId id = protocol::get_segment_id(reference.snapshot_id()); contents_.sample_blobs().count(id) == 0) {
    (*contents_.mutable_sample_blobs())[id] = reference;
  }
}

std::optional<BlobReference> IntegrityLedger::find_sample_blob(SegmentId id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = contents_.sample_blobs().find(id);
  return entry == contents_.sample_blobs().end() ? std::nullopt : std::optional(entry->second);
}

void IntegrityLedger::erase_segment(SegmentId id) {
  const std::scoped_lock lock(mutex_);
  contents_.mutable_sample_blobs()->erase(id);
  contents_.mutable_checked_segments()->erase(id);
  unchecked_ids_.erase(id);
  update_counts();
}

void IntegrityLedger::run_maintenance() {
  std::unique_lock lock(mutex_);
  const bool is_interval_over = maintenance_count_++ % kMaintenanceRunsPerSave == 0;
  if (has_urgent_changes_ || (has_changes_ && is_interval_over)) {
    lock.unlock();
    save_file();
  }
}

std::optional<SegmentId> IntegrityLedger::find_unchecked_segment() const {
  const std::scoped_lock lock(mutex_);
  return unchecked_ids_.empty() ? std::nullopt : std::optional(*unchecked_ids_.begin());
}

void IntegrityLedger::mark_segment_checked(SegmentId id) {
  const IntegrityFile::FileStates states = read_file_states(id);
  const std::scoped_lock lock(mutex_);
  if (unchecked_ids_.erase(id) > 0) {
    (*contents_.mutable_checked_segments())[id] = states;
    if (states.log() == 0) {  // Its sample is among the missing blobs, until that is restored or expires.
      contents_.mutable_sample_blobs()->erase(id);
    }
    changed_ids_.insert(id);
    has_changes_ = true;
    has_urgent_changes_ = has_urgent_changes_ || unchecked_ids_.empty() || id == protocol::kPermanentSegmentId;
    update_counts();
  }
}

std::optional<BlobReference> IntegrityLedger::get_scrub_position() const {
  const std::scoped_lock lock(mutex_);
  return contents_.has_scrub_position() ? std::optional(contents_.scrub_position()) : std::nullopt;
}

void IntegrityLedger::set_scrub_position(const std::optional<BlobReference>& position) {
  const std::scoped_lock lock(mutex_);
  if (position) {
    *contents_.mutable_scrub_position() = *position;
  } else {
    contents_.clear_scrub_position();
  }
  has_changes_ = true;
}

IntegrityFile::FileStates IntegrityLedger::read_file_states(SegmentId id) const {
  const std::string path = get_segment_path(directory_, id);
  IntegrityFile::FileStates states;
  states.set_log(hash_file_state(path));
  states.set_index(hash_file_state(path + "-index"));
  return states;
}

void IntegrityLedger::save_file() {
  const std::scoped_lock save_lock(save_mutex_);
  std::unique_lock lock(mutex_);
  previously_changed_ids_.insert(changed_ids_.begin(), changed_ids_.end());
  auto& checked_segments = *contents_.mutable_checked_segments();
  for (const SegmentId id : previously_changed_ids_) {
    if (const auto entry = checked_segments.find(id); entry != checked_segments.end()) {
      entry->second.set_index(read_file_states(id).index());
    }
  }
  previously_changed_ids_ = std::exchange(changed_ids_, {});
  has_changes_ = false;
  has_urgent_changes_ = false;
  const std::string message = contents_.SerializeAsString();
  lock.unlock();
  if (!save_message_file(directory_ / kFileName, message)) {
    lock.lock();
    has_changes_ = true;
  }
}

void IntegrityLedger::mark_segment_unchecked(SegmentId id) {
  contents_.mutable_checked_segments()->erase(id);
  unchecked_ids_.insert(id);
  update_counts();
}

void IntegrityLedger::update_counts() {
  unchecked_count_ = unchecked_ids_.size();
  missing_count_ = contents_.missing_blobs_size();
  is_checking_all_segments_ = is_checking_all_segments_ && !unchecked_ids_.empty();
}

}  // namespace gridse::storage
