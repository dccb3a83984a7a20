#include "records/cluster_view.h"

#include <algorithm>

#include "cluster/load_shedding.h"
#include "cluster/log_keys.h"
#include "cluster/schema/messages.pb.h"
#include "common/invariant.h"

namespace gridse::protocol {
namespace {

constexpr TopologyVersion kVersionsPerRead = 256;

using NoticeGetter = RecordNotice* (Envelope::*)();

Envelope make_notice(NoticeGetter get_notice, std::string record, std::int64_t revision) {
  Envelope message;
  RecordNotice& notice = *(message.*get_notice)();
  notice.set_record(std::move(record));
  notice.set_revision(revision);
  return message;
}

}  // namespace

ClusterView::ClusterView(Environment& environment, const ClusterDescription& cluster, BlobClient& blobs,
                         Callback on_change)
    : environment_(environment),
      cluster_(cluster),
      on_change_(std::move(on_change)),
      log_reader_(environment, blobs),
      layouts_(environment, blobs, on_change_),
      activations_(environment, blobs, decode_shared_record<ModelActivation>, on_change_) {}

void ClusterView::refresh_view() {
  if (!std::exchange(is_reading_heads_, true)) {
    log_reader_.read_heads([this](const std::optional<LogHeads>& heads) {
      is_reading_heads_ = false;
      if (heads) {
        report_heads(*heads);
        apply_heads(*heads);
      }
    });
  }
  if (std::exchange(is_reading_placement_, true)) {
    return;
  }
  const auto apply_range = [this](const std::vector<KeyValue>& range, std::int64_t known_revision,
                                  NoticeGetter get_notice) {
    if (!range.empty() && range.front().mod_revision > known_revision) {
      const Envelope notice = make_notice(get_notice, range.front().value, range.front().mod_revision);
      read_observer_(notice);
      apply_notice(notice);
    }
  };
  environment_.run_transaction(
      {.comparisons = {{kLayoutsKey, layout_revision_}, {kPlacementKey, placement_revision_}},
       .on_failure = {RangeOperation{kLayoutsKey}, RangeOperation{kPlacementKey}}},
      [this, apply_range](const std::optional<TransactionResult>& result) {
        is_reading_placement_ = false;
        if (result && !result->succeeded) {
          apply_range(result->ranges.at(0), layout_revision_, &Envelope::mutable_layout_notice);
          apply_range(result->ranges.at(1), placement_revision_, &Envelope::mutable_placement_notice);
        }
      });
}

// The record of an earlier release may serialize to other bytes, whose digest would break the hash chain.
void ClusterView::report_heads(const LogHeads& heads) const {
  const auto report_head = [this](const auto& head, LogPosition known_position, NoticeGetter get_notice) {
    if (head && get_position(head->record) > known_position) {
      if (std::string bytes = head->record.SerializeAsString(); compute_digest(bytes) == head->digest) {
        read_observer_(make_notice(get_notice, std::move(bytes), head->revision));
      }
    }
  };
  report_head(heads.commit, get_decided_snapshot_id(), &Envelope::mutable_commit_notice);
  report_head(heads.topology, get_topology_version(), &Envelope::mutable_topology_notice);
}

void ClusterView::apply_notice(const Envelope& message) {
  if (message.has_commit_notice()) {
    apply_commit(decode_entry<CommitRecord>(message.commit_notice().record(), message.commit_notice().revision()));
  } else if (message.has_topology_notice()) {
    for (const std::string& bytes : message.topology_notice().earlier_records()) {
      auto record = decode_record<TopologyRecord>(bytes);
      const TopologyVersion version = record.version();
      versions_.try_emplace(version, std::move(record));
    }
    apply_topology(
        decode_entry<TopologyRecord>(message.topology_notice().record(), message.topology_notice().revision()));
  } else if (message.has_layout_notice()) {
    apply_planned_layouts(message.layout_notice().record(), message.layout_notice().revision());
  } else if (message.has_placement_notice()) {
    apply_placement(message.placement_notice().record(), message.placement_notice().revision());
  }
}

void ClusterView::apply_heads(const LogHeads& heads) {
  last_contact_time_ = environment_.get_monotonic_time();
  if (heads.commit) {
    apply_commit(*heads.commit);
  }
  if (heads.topology) {
    apply_topology(*heads.topology);
  }
  on_change_();
}

bool ClusterView::has_contact(Duration maximum_age) const {
  return last_contact_time_ && environment_.get_monotonic_time() - *last_contact_time_ <= maximum_age;
}

const LoadShedding& ClusterView::get_area_shedding(Index area) const {
  return select_area_shedding(heads_.commit ? heads_.commit->record : CommitRecord::default_instance(), area);
}

const TopologyRecord* ClusterView::find_topology_record(SnapshotId undecided_snapshot_id) {
  for (TopologyVersion version = get_topology_version(); version >= kInitialTopologyVersion;) {
    const auto entry = versions_.find(version);
    if (entry == versions_.end()) {
      load_version(version);
      break;
    }
    if (entry->second.effective_snapshot_id() <= undecided_snapshot_id) {
      return &entry->second;
    }
    version = get_first_version_of_snapshot(entry->second) - 1;
  }
  return nullptr;
}

std::vector<const TopologyRecord*> ClusterView::find_topology_records(SnapshotId first_undecided_id,
                                                                      SnapshotId last_id) {
  std::vector<const TopologyRecord*> records;
  while (last_id >= first_undecided_id) {
    const TopologyRecord* record = find_topology_record(last_id);
    if (record == nullptr) {
      return {};
    }
    records.insert(records.begin(), record);
    last_id = record->effective_snapshot_id() - 1;
  }
  return records;
}

std::pair<const TopologyRecord*, PlannedLayout> ClusterView::find_own_layout(SnapshotId undecided_snapshot_id) {
  requested_snapshot_id_ = std::max(requested_snapshot_id_, undecided_snapshot_id);
  const TopologyRecord* record = find_topology_record(undecided_snapshot_id);
  if (record == nullptr) {
    return {};
  }
  PlannedLayout planned = select_layout(planned_layouts_, *record, undecided_snapshot_id);
  if (planned.version() != record->version() || get_expiry_id(planned.layout()) < undecided_snapshot_id) {
    return {};
  }
  return {record, std::move(planned)};
}

std::optional<PlannedTopology> ClusterView::find_planned_topology(SnapshotId undecided_snapshot_id) {
  const auto [record, planned] = find_own_layout(undecided_snapshot_id);
  return record != nullptr ? find_indexed_topology(*record, planned) : std::nullopt;
}

std::optional<PlannedTopology> ClusterView::find_newest_planned_topology() {
  return heads_.topology
             ? find_indexed_topology(heads_.topology->record, select_layout(planned_layouts_, heads_.topology->record))
             : std::nullopt;
}

std::optional<PlannedTopology> ClusterView::find_indexed_topology(const TopologyRecord& record,
                                                                  const PlannedLayout& planned) {
  const std::shared_ptr<const LayoutIndex> index = layouts_.find_index(planned.layout());
  const std::shared_ptr<const Directory> directory = index ? layouts_.find_directory(*index) : nullptr;
  if (!directory) {
    return std::nullopt;
  }
  return PlannedTopology{planned.version(), record.model_version(), index, directory, record.tolerances()};
}

std::optional<LoadedTopology> ClusterView::find_topology(SnapshotId undecided_snapshot_id) {
  const auto [record, planned] = find_own_layout(undecided_snapshot_id);
  if (record == nullptr) {
    return std::nullopt;
  }
  std::optional<LoadedTopology> topology = find_loaded_topology(planned, record->model_version());
  if (topology) {
    topology->tolerances = record->tolerances();
  }
  if (topology && record->effective_snapshot_id() == undecided_snapshot_id && record->has_combined_too_late_for()) {
    topology->too_late_for = record->combined_too_late_for();
  }
  return topology;
}

std::optional<LoadedTopology> ClusterView::find_newest_topology() {
  if (!heads_.topology) {
    return std::nullopt;
  }
  const TopologyRecord& head = heads_.topology->record;
  return find_loaded_topology(select_layout(planned_layouts_, head), head.model_version());
}

std::optional<LoadedTopology> ClusterView::find_loaded_topology(const PlannedLayout& planned,
                                                                TopologyVersion model_version) {
  const std::shared_ptr<const NetworkLayout> network = layouts_.find_network_layout(planned.layout());
  if (!network) {
    return std::nullopt;
  }
  return LoadedTopology{planned.version(), planned.layout(), {network, &network->merged}, model_version, network};
}

void ClusterView::read_versions(TopologyVersion first_version, TopologyVersion last_version,
                                const std::function<void(std::vector<TopologyRecord>)>& callback) {
  last_version = std::min(last_version, first_version + kVersionsPerRead - 1);
  std::vector<TopologyRecord> known_records;
  for (TopologyVersion version = first_version; version <= last_version && versions_.contains(version); ++version) {
    known_records.push_back(versions_.at(version));
  }
  if (!known_records.empty()) {
    callback(std::move(known_records));
    return;
  }
  log_reader_.read_topologies(first_version, last_version - first_version + 1, [callback](auto entries) {
    std::vector<TopologyRecord> records;
    for (TopologyEntry& entry : std::move(entries).value_or(std::vector<TopologyEntry>())) {
      records.push_back(std::move(entry.record));
    }
    callback(std::move(records));
  });
}

std::shared_ptr<const ModelActivation> ClusterView::find_activation(const TopologyRecord& record) {
  return record.has_activation() ? activations_.find_or_load(record.activation())
                                 : std::make_shared<const ModelActivation>();
}

const FeederPlacement* ClusterView::find_placement(Id feeder_id) const {
  const auto& feeders = placement_.feeders();
  if (feeders.empty()) {
    return nullptr;
  }
  return &*std::prev(std::partition_point(feeders.begin() + 1, feeders.end(),
                                          [feeder_id](const auto& entry) { return entry.feeder_id() <= feeder_id; }));
}

std::vector<std::string> ClusterView::get_workers(Id feeder_id) const {
  const FeederPlacement* placed = find_placement(feeder_id);
  return placed != nullptr ? find_placed_workers(placement_, placed->feeder_id()) : std::vector<std::string>();
}

void ClusterView::apply_commit(const CommitEntry& entry) {
  check_invariant(!heads_.commit || entry.record.snapshot_id() != get_decided_snapshot_id() ||
                      entry.digest == heads_.commit->digest,
                  "snapshot {} has two outcomes", entry.record.snapshot_id());
  if (entry.record.snapshot_id() <= get_decided_snapshot_id()) {
    return;
  }
  heads_.commit = entry;
  if (const TopologyRecord* oldest = find_topology_record(entry.record.snapshot_id() + cluster_.period.count())) {
    versions_.erase(versions_.begin(), versions_.find(oldest->version()));
  }
  layouts_.evict_idle_entries();
  activations_.evict_idle_entries();
  on_change_();
}

void ClusterView::apply_topology(const TopologyEntry& entry) {
  if (entry.record.period_ms() != cluster_.period.count()) {
    throw InputError("the period is {} ms, but the cluster was created with {} ms", cluster_.period.count(),
                     entry.record.period_ms());
  }
  versions_.try_emplace(entry.record.version(), entry.record);
  if (entry.record.version() > get_topology_version()) {
    heads_.topology = entry;
  }
  on_change_();
}

void ClusterView::apply_placement(std::string_view bytes, std::int64_t revision) {
  if (revision <= placement_revision_) {
    return;
  }
  placement_ = decode_record<Placement>(bytes);
  placement_revision_ = revision;
  on_change_();
}

void ClusterView::apply_planned_layouts(std::string_view bytes, std::int64_t revision) {
  if (revision <= layout_revision_) {
    return;
  }
  planned_layouts_ = decode_record<PlannedLayouts>(bytes);
  layout_revision_ = revision;
  on_change_();
}

void ClusterView::load_version(TopologyVersion version) {
  if (std::exchange(is_loading_version_, true)) {
    return;
  }
  log_reader_.read_topologies(version, 1, [this](const auto& entries) {
    is_loading_version_ = false;
    for (const TopologyEntry& entry : entries.value_or(std::vector<TopologyEntry>())) {
      apply_topology(entry);
    }
  });
}

}  // namespace gridse::protocol
