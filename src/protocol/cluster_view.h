#pragma once

// What a coordinator or a gateway knows of etcd's contents: the log heads, the topology versions of the undecided
// snapshots, and the placement. The view only moves forward. It may lag, which is safe because every append compares
// the heads that it was derived from.

#include <limits>
#include <map>
#include <memory>

#include "protocol/layout_cache.h"
#include "protocol/log_reader.h"
#include "protocol/placement.h"

namespace gridse::protocol {

struct Topology {
  TopologyVersion version = 0;
  BlobReference layout_reference;
  // Points to network->merged.
  std::shared_ptr<const Layout> layout;
  TopologyVersion model_version = 0;
  std::shared_ptr<const NetworkLayout> network;
};

class ClusterView {
 public:
  // `on_change` runs whenever the result of a getter may have changed.
  ClusterView(Environment& environment, const ClusterDescription& cluster, BlobClient& blobs, Callback on_change);

  // Reads the heads and the placement from etcd, unless such a read is in flight.
  void refresh_view();
  // Applies commit, topology and placement notices, and ignores other messages.
  void apply_notice(const Envelope& message);
  // `heads` must come from a transaction that has just completed.
  void apply_heads(const LogHeads& heads);

  [[nodiscard]] const LogHeads& get_heads() const { return heads_; }
  // 0 while the log is empty.
  [[nodiscard]] SnapshotId get_decided_snapshot_id() const {
    return heads_.commit ? heads_.commit->record.snapshot_id() : 0;
  }
  [[nodiscard]] TopologyVersion get_topology_version() const {
    return heads_.topology ? heads_.topology->record.version() : 0;
  }
  [[nodiscard]] const LoadShedding& get_load_shedding() const {
    return heads_.commit ? heads_.commit->record.load_shedding() : LoadShedding::default_instance();
  }
  // Whether etcd has answered within `maximum_age`.
  [[nodiscard]] bool has_contact(Duration maximum_age) const;

  // Returns nullptr, and starts loading, if a record is not known yet.
  const TopologyRecord* find_topology_record(SnapshotId undecided_snapshot_id);
  // Both return std::nullopt, and start loading, if a record or the layout of any area is not known yet.
  std::optional<Topology> find_topology(SnapshotId undecided_snapshot_id);
  std::optional<Topology> find_newest_topology() { return find_topology(std::numeric_limits<SnapshotId>::max()); }
  // Returns nullptr while it is loading. That of the initial model is empty.
  std::shared_ptr<const ModelActivation> find_activation(const TopologyRecord& record);

  [[nodiscard]] const Placement& get_placement() const { return placement_; }
  // 0 until a placement exists.
  [[nodiscard]] std::int64_t get_placement_revision() const { return placement_revision_; }
  // A feeder that a switch has just created runs on the workers of another until the placement lists it.
  [[nodiscard]] std::vector<std::string> get_workers(Id feeder_id) const;

  LayoutCache& get_layouts() { return layouts_; }
  LogReader& get_log_reader() { return log_reader_; }

 private:
  void apply_commit(const CommitEntry& entry);
  void apply_topology(const TopologyEntry& entry);
  void apply_placement(std::string_view bytes, std::int64_t revision);
  void load_versions_up_to(TopologyVersion last_version);

  Environment& environment_;
  const ClusterDescription& cluster_;
  Callback on_change_;
  LogReader log_reader_;
  LayoutCache layouts_;
  BlobCache<ModelActivation> activations_;

  LogHeads heads_;
  // May have gaps.
  std::map<TopologyVersion, TopologyRecord> versions_;
  Placement placement_;
  std::int64_t placement_revision_ = 0;
  std::optional<Duration> last_contact_time_;
  bool is_refreshing_ = false;
  bool is_loading_versions_ = false;
};

}  // namespace gridse::protocol
