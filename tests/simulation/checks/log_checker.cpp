#include "simulation/checks/log_checker.h"

#include "cluster/cluster_clock.h"
#include "cluster/record_codec.h"
#include "cluster/tolerance_record.h"

namespace gridse::simulation {
namespace {

using protocol::CommitRecord;
using protocol::TopologyRecord;

std::string mask_digits(std::string text) {
  std::ranges::replace_if(text, [](char character) { return character >= '0' && character <= '9'; }, 'N');
  return text;
}

bool replaces_causes(const History& history, const TopologyRecord& record) {
  return protocol::is_tolerance_change(record) &&
         record.tolerances().causes().digest() !=
             history.versions.at(record.version() - 1).tolerances().causes().digest();
}

}  // namespace

void LogChecker::check_new_records() {
  if (std::exchange(checked_revision_, etcd_.get_revision()) == etcd_.get_revision()) {
    return;
  }
  for (const auto& record : read_new_records<TopologyRecord>(protocol::kTopologyLog, topology_head_bytes_)) {
    check_version(record);
  }
  for (const auto& record : read_new_records<CommitRecord>(protocol::kCommitLog, commit_head_bytes_)) {
    check_commit(record);
    record_late_changes(record.first_snapshot_id(), record.snapshot_id());
  }
  check_new_archives(protocol::kTopologyLog);
  check_new_archives(protocol::kCommitLog);
}

template <typename Record>
std::vector<Record> LogChecker::read_new_records(const protocol::LogKeys& keys, std::string& previous_bytes) {
  const auto& entries = etcd_.get_entries();
  const protocol::LogPosition next_position =
      previous_bytes.empty() ? 0 : protocol::get_position(protocol::decode_record<Record>(previous_bytes)) + 1;
  std::vector<Record> records;
  const auto end = entries.lower_bound(keys.get_record_key(protocol::kEndPosition));
  for (auto entry = entries.lower_bound(keys.get_record_key(next_position)); entry != end; ++entry) {
    const Record& record = records.emplace_back(protocol::decode_record<Record>(entry->second.value));
    check_property(record.previous_digest() == (previous_bytes.empty() ? "" : compute_digest(previous_bytes)),
                   kSingleOutcome, "record {} of {} does not continue the hash chain", protocol::get_position(record),
                   keys.prefix);
    previous_bytes = entry->second.value;
  }
  const auto head = entries.find(keys.get_head_key());
  check_property((head == entries.end() ? "" : head->second.value) == previous_bytes, kSingleOutcome,
                 "the head of {} is not its last record", keys.prefix);
  context_.log.increment_counter("topology: several versions in one append", records.size() > 1);
  return records;
}

void LogChecker::check_new_archives(const protocol::LogKeys& keys) {
  const auto end = etcd_.get_entries().lower_bound(keys.get_archive_key(protocol::kEndPosition));
  for (auto entry = etcd_.get_entries().lower_bound(keys.get_archive_key(0)); entry != end; ++entry) {
    if (entry->second.mod_revision == checked_revision_) {
      blobs_.add_blob(protocol::decode_record<protocol::ArchiveRecord>(entry->second.value).archive());
      context_.log.increment_counter(fmt::format("etcd: {} archived", keys.prefix));
    }
  }
}

void LogChecker::check_version(const TopologyRecord& record) {
  const TopologyVersion version = record.version();
  const SnapshotId effective_id = record.effective_snapshot_id();
  context_.log.add_line("topology version {} from snapshot {} for \"{}\"", version, effective_id, record.request_id());
  check_property(version == std::ssize(history_.versions) + 1 && effective_id >= history_.last_decided_id &&
                     !history_.outcomes.contains(effective_id),
                 kTopologyLog, "version {} from snapshot {} follows version {} and the outcome of snapshot {}", version,
                 effective_id, history_.versions.size(), history_.last_decided_id);
  for (const auto& [earlier_version, earlier] : history_.versions) {
    check_property(earlier.request_id() != record.request_id() && earlier.effective_snapshot_id() <= effective_id,
                   kTopologyLog, "version {} repeats the request of version {}, or starts before it", version,
                   earlier_version);
  }
  if (version > protocol::kInitialTopologyVersion) {
    check_calibration(record, history_.versions.at(version - 1));
  }
  if (replaces_causes(history_, record)) {
    check_property(
        record.update_json().empty() && !history_.sent_changes.contains(record.request_id()) &&
            std::ranges::equal(record.tolerances().values(), history_.versions.at(version - 1).tolerances().values()),
        kTopologyLog, "version {} changes more than the kept causes", version);
  } else if (protocol::is_tolerance_change(record)) {
    const TopologyRecord* previous = &record;
    while (previous == &record || previous->has_calibration_change() || replaces_causes(history_, *previous)) {
      previous = &history_.versions.at(history_.versions.at(previous->version() - 1).tolerances().version());
    }
    check_property(record.update_json().empty() && !history_.sent_changes.contains(record.request_id()) &&
                       previous->effective_snapshot_id() <= history_.last_published_id,
                   kTopologyLog, "version {} changes more than the tolerances, or replaces some that no estimate used",
                   version);
    context_.log.increment_counter("topology: tolerances learned");
  } else if (record.has_calibration_change() &&
             record.calibration_change().action() == protocol::CalibrationChange::UPDATE) {
    const TopologyRecord& previous = history_.versions.at(version - 1);
    check_property(record.update_json().empty() && !previous.is_calibration_frozen() &&
                       record.calibration_change().source_version() == previous.calibration_version() &&
                       std::ranges::equal(record.tolerances().values(), previous.tolerances().values()),
                   kTopologyLog, "version {} changes more than the calibration, or replaces a frozen or newer one",
                   version);
  } else if (version > protocol::kInitialTopologyVersion) {
    check_property(
        std::ranges::equal(record.tolerances().values(), history_.versions.at(version - 1).tolerances().values()),
        kTopologyLog, "version {} does not inherit the tolerances", version);
    const auto sent = history_.sent_changes.find(record.request_id());
    check_property(sent != history_.sent_changes.end() && sent->second.effective_time_ms <= effective_id, kTopologyLog,
                   "version {} has no valid request, or starts before its effective_time_ms", version);
    const protocol::ClusterDescription& cluster = context_.scenario.cluster;
    const std::int64_t latest_time_ms = context_.get_time_ms() + context_.scenario.clock_skew.count();
    const SnapshotId earliest_id = std::max({cluster.round_up_to_snapshot(sent->second.effective_time_ms.value_or(
                                                 latest_time_ms + protocol::kClockLagTolerance.count())),
                                             history_.last_decided_id + cluster.period.count(),
                                             history_.versions.rbegin()->second.effective_snapshot_id()});
    const SnapshotId unfrozen_id =
        cluster.round_up_to_snapshot(latest_time_ms + 1 - cluster.cutoffs.get_freeze_cutoff().count());
    check_property(effective_id <= std::max(earliest_id, unfrozen_id), kTopologyLog,
                   "version {} starts at snapshot {}, although an earlier one is not frozen", version, effective_id);
    context_.log.increment_counter("topology: switch after the freeze cutoff", effective_id > earliest_id);
    if (sent->second.model_index) {
      history_.model_indices[effective_id] = *sent->second.model_index;
    }
    context_.log.increment_counter("topology: switch in flight", effective_id <= context_.get_time_ms());
    context_.log.increment_counter("topology: switch too late", record.has_too_late_for());
  }
  history_.versions[version] = record;
  estimates_.add_version(record);
}

void LogChecker::check_calibration(const TopologyRecord& record, const TopologyRecord& previous) {
  using Change = protocol::CalibrationChange;
  const auto has_action = [&record](Change::Action action) {
    return record.has_calibration_change() && record.calibration_change().action() == action;
  };
  const TopologyRecord& source =
      has_action(Change::ROLLBACK) ? history_.versions.at(record.calibration_change().source_version()) : previous;
  const bool is_frozen = has_action(Change::FREEZE) || has_action(Change::ROLLBACK) ||
                         (previous.is_calibration_frozen() && !has_action(Change::RESUME));
  const auto encode_without_areas = [this](const TopologyRecord& version) {
    protocol::CalibrationIndex index = estimates_.read_calibration(version);
    for (protocol::CalibrationIndex::Entry& entry : *index.mutable_entries()) {
      entry.clear_model_version();
      entry.clear_areas();
    }
    return index.SerializeAsString();
  };
  const bool has_same_calibration =
      record.tolerances().calibration().digest() == source.tolerances().calibration().digest() ||
      ((protocol::is_activation(record) || has_action(Change::ROLLBACK)) &&
       encode_without_areas(record) == encode_without_areas(source));
  check_property(record.is_calibration_frozen() == is_frozen && (has_action(Change::UPDATE) || has_same_calibration),
                 kTopologyLog, "version {} lacks the calibration of version {}, or is_calibration_frozen is not {}",
                 record.version(), source.version(), is_frozen);
  context_.log.increment_counter("calibration: located in another model",
                                 !has_action(Change::UPDATE) && record.tolerances().calibration().digest() !=
                                                                    source.tolerances().calibration().digest());
  context_.log.increment_counter("calibration: updated", has_action(Change::UPDATE));
  context_.log.increment_counter("calibration: rolled back",
                                 has_action(Change::ROLLBACK) && previous.tolerances().has_calibration());
}

void LogChecker::check_commit(const CommitRecord& record) {
  const protocol::ClusterDescription& cluster = context_.scenario.cluster;
  const SnapshotId first_id = record.first_snapshot_id();
  const SnapshotId last_id = record.snapshot_id();
  const bool is_published = protocol::is_published(record);
  check_property((history_.outcomes.empty() || first_id == history_.last_decided_id + cluster.period.count()) &&
                     (is_published ? first_id == last_id : first_id <= last_id),
                 kSingleOutcome, "the record of snapshots {} to {} follows snapshot {}", first_id, last_id,
                 history_.last_decided_id);
  const Duration minimum_age =
      (is_published ? Duration(0) : cluster.cutoffs.get_skip_cutoff()) - context_.scenario.clock_skew;
  check_property(context_.get_time_ms() - last_id >= minimum_age.count(), kClockSafety,
                 "snapshot {} is decided after {} ms, expected at least {} ms", last_id,
                 context_.get_time_ms() - last_id, minimum_age.count());
  history_.last_decided_id = last_id;
  history_.last_published_id = is_published ? last_id : history_.last_published_id;
  check_property(record.last_publication().snapshot_id() == history_.last_published_id, kReadOrder,
                 "the record of snapshot {} names {} as the latest estimate, expected {}", last_id,
                 record.last_publication().snapshot_id(), history_.last_published_id);
  if (is_published) {
    history_.outcomes[last_id] = check_publication(record.last_publication());
    return;
  }
  context_.log.add_line("skipped snapshots {} to {}: {}", first_id, last_id, record.skip_reason());
  context_.log.increment_counter("skipped: " + mask_digits(record.skip_reason()));
  for (SnapshotId snapshot_id = first_id; snapshot_id <= last_id; snapshot_id += cluster.period.count()) {
    history_.outcomes[snapshot_id].skip_reason = record.skip_reason();
  }
}

void LogChecker::record_late_changes(SnapshotId first_id, SnapshotId last_id) {
  std::set<SnapshotId> bounds;
  for (const auto& [version, record] : history_.versions) {
    const SnapshotId effective_id = record.effective_snapshot_id();
    if (record.has_too_late_for() && first_id <= effective_id && effective_id <= last_id) {
      bounds.insert({record.too_late_for().first_snapshot_id(), record.too_late_for().last_snapshot_id()});
    }
  }
  if (!bounds.empty()) {
    history_.outcomes.at(last_id).too_late_for = {*bounds.begin(), *bounds.rbegin()};
  }
}

Outcome LogChecker::check_publication(const protocol::Publication& publication) {
  const SnapshotId snapshot_id = publication.snapshot_id();
  for (const auto& [version, record] : history_.versions) {
    const bool is_included = version <= publication.topology_version();
    check_property(is_included == (record.effective_snapshot_id() <= snapshot_id), kProvenance,
                   "snapshot {} has topology version {}, but version {} starts at snapshot {}", snapshot_id,
                   publication.topology_version(), version, record.effective_snapshot_id());
  }
  ExpectedEstimate estimate = estimates_.check_publication(publication);
  context_.log.add_line("published snapshot {} under version {} with {} stale zones and missing streams [{}]",
                        snapshot_id, estimate.topology_version, estimate.stale_zone_count,
                        fmt::join(estimate.missing_streams, ", "));
  context_.log.increment_counter("published: recomputed");
  context_.log.increment_counter("published: with missing streams", !estimate.missing_streams.empty());
  return {.estimate = std::move(estimate)};
}

}  // namespace gridse::simulation
