#include "records/topology_record.h"

#include <algorithm>

#include "blob_store/blob_client.h"
#include "cluster/cluster_clock.h"
#include "cluster/record_codec.h"
#include "cluster/schema/messages.pb.h"
#include "cluster/tolerance_record.h"
#include "common/digest.h"

namespace gridse::protocol {
namespace {

// `record` still has the effective_snapshot_id of its predecessor.
void set_effective_snapshot(const ClusterDescription& cluster, const CommitRecord& commit_head,
                            TopologyRecord& record) {
  const SnapshotId requested_id = cluster.round_up_to_snapshot(
      record.has_effective_time_ms() ? record.effective_time_ms()
                                     : record.recorded_time_ms() + kClockLagTolerance.count());
  const SnapshotId undecided_id = commit_head.snapshot_id() + cluster.period.count();
  const SnapshotId unfrozen_id =
      cluster.round_up_to_snapshot(record.recorded_time_ms() + 1 - cluster.cutoffs.get_freeze_cutoff().count());
  const SnapshotId effective_id = std::max({requested_id, undecided_id, unfrozen_id, record.effective_snapshot_id()});
  record.set_effective_snapshot_id(effective_id);

  // Undecided snapshots miss the change as well if they are frozen, or if the previous version starts after them.
  const SnapshotId last_missed_id = effective_id > undecided_id ? effective_id - cluster.period.count()
                                                                : commit_head.last_publication().snapshot_id();
  record.clear_too_late_for();
  // A report without an effective time only agrees with an entry.
  const bool is_switching =
      record.has_effective_time_ms() || (!record.update_json().empty() && !record.switching().has_report_time());
  if (is_switching && last_missed_id > 0 && requested_id <= last_missed_id) {
    record.mutable_too_late_for()->set_first_snapshot_id(requested_id);
    record.mutable_too_late_for()->set_last_snapshot_id(last_missed_id);
  }
}

void apply_calibration_change(const CalibrationChange& change, TopologyRecord& record) {
  const CalibrationChange::Action action = change.action();
  if (action == CalibrationChange::REPLACE_CAUSES) {
    record.mutable_tolerances()->set_version(record.version());
    record.mutable_tolerances()->set_allocated_causes(CalibrationChange(change).release_calibration());
    return;
  }
  *record.mutable_calibration_change() = change;
  record.set_calibration_version(record.version());
  record.set_is_calibration_frozen(action == CalibrationChange::FREEZE || action == CalibrationChange::ROLLBACK);
  if (action == CalibrationChange::UPDATE || action == CalibrationChange::ROLLBACK) {
    ToleranceRecord& tolerances = *record.mutable_tolerances();
    tolerances.set_version(record.version());
    tolerances.clear_calibration();
    if (change.has_calibration()) {
      *tolerances.mutable_calibration() = change.calibration();
    }
  }
}

void apply_profile_change(LoadProfileChange change, TopologyRecord& record) {
  ToleranceRecord& tolerances = *record.mutable_tolerances();
  tolerances.set_version(record.version());
  tolerances.set_allocated_load_profiles(change.release_profiles());
  tolerances.set_allocated_load_priors(change.release_priors());
}

}  // namespace

SnapshotId get_expiry_id(const BlobReference& reference) {
  return reference.snapshot_id() == kPermanentSnapshotId ? kNoExpiry : reference.snapshot_id();
}

TopologyVersion get_base_layout_version(const TopologyRecord& record) {
  return record.base_layout_version() > 0 ? record.base_layout_version() : record.version();
}

TopologyVersion get_first_version_of_snapshot(const TopologyRecord& record) {
  return record.first_version_of_snapshot() > 0 ? record.first_version_of_snapshot() : record.version();
}

TopologyVersion get_first_recognized_version(const TopologyRecord& record) {
  return record.first_recognized_version() > 0
             ? record.first_recognized_version()
             : std::max(record.version() - kIdempotencyVersionCount, kInitialTopologyVersion);
}

PlannedLayout select_layout(const PlannedLayouts& layouts, const TopologyRecord& record, SnapshotId snapshot_id) {
  PlannedLayout selected;
  selected.set_version(get_base_layout_version(record));
  const BlobReference* layout = &record.base_layout();
  for (const PlannedLayout& entry : layouts.entries()) {
    const bool is_newer = entry.version() > selected.version() && entry.version() <= record.version();
    if (is_newer || (entry.version() == selected.version() && get_expiry_id(*layout) < snapshot_id)) {
      selected.set_version(entry.version());
      layout = &entry.layout();
    }
  }
  *selected.mutable_layout() = *layout;
  return selected;
}

void extend_range(SnapshotRange& range, const SnapshotRange& addition) {
  if (range.last_snapshot_id() == 0 || addition.first_snapshot_id() < range.first_snapshot_id()) {
    range.set_first_snapshot_id(addition.first_snapshot_id());
  }
  range.set_last_snapshot_id(std::max(range.last_snapshot_id(), addition.last_snapshot_id()));
}

ArrivalPosition make_arrival_position(const TopologyRecord& head) {
  ArrivalPosition arrival;
  arrival.set_version(head.version());
  arrival.set_first_recognized_version(get_first_recognized_version(head));
  return arrival;
}

bool is_outdated(const ArrivalPosition& arrival, const TopologyRecord& head) {
  return arrival.version() + 1 < get_first_recognized_version(head);
}

bool has_update(const TopologyRecord& record, std::string_view update_json) {
  return record.has_update_blob() ? record.update_blob().digest() == compute_digest(update_json)
                                  : record.update_json() == update_json;
}

std::optional<std::string_view> find_request_difference(const TopologyRecord& record, const TopologyRequest& request) {
  if ((is_activation(record) ? record.network_digest() : "") != request.network_digest()) {
    return "model";
  }
  if (const CalibrationChange& change = request.calibration_change();
      change.action() == CalibrationChange::REPLACE_CAUSES
          ? record.tolerances().causes().digest() != change.calibration().digest()
          : record.calibration_change().SerializeAsString() != change.SerializeAsString()) {
    return "calibration action";
  }
  if ((record.telemetry_version() == record.version() ? record.telemetry_files().digest() : "") !=
      request.telemetry_files().digest()) {
    return "telemetry files";
  }
  if (record.load_profile_digest() != request.load_profile_change().body_digest()) {
    return "meter file";
  }
  if (!std::ranges::equal(record.switching().released_element_ids(), request.switching().released_element_ids()) &&
      (record.switching().version() == record.version() || request.has_switching())) {
    return "release";
  }
  if (!has_update(record, request.update_json()) &&
      (request.original_update_json().empty() || !has_update(record, request.original_update_json()))) {
    return "update";
  }
  if (record.has_effective_time_ms() != request.has_effective_time_ms() ||
      record.effective_time_ms() != request.effective_time_ms()) {
    return "effective_time_ms";
  }
  return std::nullopt;
}

TopologyRecord make_next_record(const TopologyRecord& previous, const TopologyRequest& request,
                                const ClusterDescription& cluster, const CommitRecord& commit_head,
                                std::int64_t time_ms) {
  TopologyRecord record = previous;
  record.set_version(previous.version() + 1);
  record.set_base_layout_version(get_base_layout_version(previous));
  record.set_request_id(request.request_id());
  record.set_author(request.author());
  record.set_update_json(request.update_json());
  if (request.has_tolerances()) {
    set_tolerances(request.tolerances(), record.version(), record);
  }
  record.clear_calibration_change();
  if (request.has_calibration_change()) {
    apply_calibration_change(request.calibration_change(), record);
  }
  record.set_load_profile_digest(request.load_profile_change().body_digest());
  if (request.has_load_profile_change()) {
    apply_profile_change(request.load_profile_change(), record);
  }
  if (request.has_telemetry_files()) {
    record.set_telemetry_version(record.version());
    *record.mutable_telemetry_files() = request.telemetry_files();
  }
  record.clear_switching();
  if (request.has_switching() || !request.update_json().empty()) {
    *record.mutable_switching() = request.switching();
    record.mutable_switching()->set_version(record.version());
  }
  record.clear_update_blob();
  record.clear_update_blob_size();
  record.set_recorded_time_ms(time_ms);
  record.clear_effective_time_ms();
  if (request.has_effective_time_ms()) {
    record.set_effective_time_ms(request.effective_time_ms());
  }
  set_effective_snapshot(cluster, commit_head, record);
  if (record.effective_snapshot_id() == previous.effective_snapshot_id()) {
    record.set_first_version_of_snapshot(get_first_version_of_snapshot(previous));
  } else {
    record.set_first_version_of_snapshot(record.version());
    record.clear_combined_too_late_for();
  }
  if (record.has_too_late_for()) {
    extend_range(*record.mutable_combined_too_late_for(), record.too_late_for());
  }
  return record;
}

}  // namespace gridse::protocol
