#include "protocol/coordinator/omission_tracker.h"

#include <algorithm>
#include <utility>

#include "protocol/log_keys.h"
#include "protocol/record_codec.h"
#include "protocol/timeouts.h"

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
                                 } else if (!result->ranges.at(0).empty()) {
                                   omissions_ = decode_record<BackupOmissions>(result->ranges.at(0).front().value);
                                 }
                               });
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
