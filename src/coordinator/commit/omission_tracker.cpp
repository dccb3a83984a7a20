#include "coordinator/commit/omission_tracker.h"

#include <algorithm>
#include <utility>

#include "cluster/log_keys.h"
#include "cluster/record_codec.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {

void OmissionTracker::start_loading() {
  if (!std::exchange(has_started_, true)) {
    read_record();
  }
}

void OmissionTracker::read_record() {
  environment_.run_transaction({.on_success = {RangeOperation{kOmissionsKey}, PutOperation{kBarrierKey}}},
                               [this](const std::optional<TransactionResult>& result) {
                                 if (!result) {
                                   environment_.set_timer(kResendDelay, [this] { read_record(); });
                                 } else {
                                   apply_read(*result);
                                 }
                               });
}

void OmissionTracker::add_comparison(Transaction& append) const {
  if (!omissions_.lost_versions().empty()) {
    append.comparisons.push_back({kOmissionsKey, revision_});
    append.on_failure.emplace_back(RangeOperation{kOmissionsKey});
  }
}

void OmissionTracker::apply_read(const TransactionResult& result) {
  for (const std::vector<KeyValue>& pairs : result.ranges) {
    if (!pairs.empty() && pairs.front().key == kOmissionsKey) {
      omissions_ = decode_record<BackupOmissions>(pairs.front().value);
      revision_ = pairs.front().mod_revision;
    }
  }
}

void OmissionTracker::apply_expiry(CommitRecord& head) const {
  head.set_first_retained_snapshot_id(
      std::max(head.first_retained_snapshot_id(), omissions_.first_retained_snapshot_id()));
}

std::optional<TopologyVersion> OmissionTracker::find_last_lost_version(TopologyVersion version) const {
  for (const BackupOmissions::VersionRange& range : omissions_.lost_versions()) {
    if (range.first_version() <= version && version <= range.last_version()) {
      return range.last_version();
    }
  }
  return std::nullopt;
}

}  // namespace gridse::protocol
