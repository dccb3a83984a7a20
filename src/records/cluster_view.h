#pragma once

// What a node knows of etcd's contents: the log heads, the topology versions of the undecided
// snapshots, their layouts, and the placement. The view only moves forward. It may lag, which is safe because every
// append compares the heads that it was derived from.

#include <limits>
#include <map>
#include <memory>

#include "cluster/placement/placement.h"
#include "records/layout_cache.h"
#include "records/log_reader.h"
#include "records/topology_record.h"

namespace gridse::protocol {

// A version without the layouts of its areas.
struct PlannedTopology {
  TopologyVersion version = 0;
  TopologyVersion model_version = 0;
  std::shared_ptr<const LayoutIndex> index;
  std::shared_ptr<const Directory> directory;
  ToleranceRecord tolerances;
};

struct LoadedTopology {
  TopologyVersion version = 0;
  BlobReference layout_reference;
  // Points to network->merged.
  std::shared_ptr<const Layout> layout;
  TopologyVersion model_version = 0;
  std::shared_ptr<const NetworkLayout> network;
  // For Publication.too_late_for.
  std::optional<SnapshotRange> too_late_for;
  // Set only by find_topology.
  ToleranceRecord tolerances;
};

class ClusterView {
 public:
  // `on_change` runs whenever the result of a getter may have changed.
  ClusterView(Environment& environment, const ClusterDescription& cluster, BlobClient& blobs, Callback on_change);

  // Reads the heads, the layouts and the placement from etcd, unless such a read is in flight.
  void refresh_view();
  // `observer` receives a notice of each new record that refresh_view reads, before the view applies it. A parent
  // passes those on, because all nodes below it would otherwise read etcd too.
  void set_read_observer(std::function<void(const Envelope&)> observer) { read_observer_ = std::move(observer); }
  // Applies commit, topology, layout and placement notices, and ignores other messages.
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
  // The area's own state, or else the previous function's.
  [[nodiscard]] const LoadShedding& get_area_shedding(Index area) const;
  // Both are of the newest topology version. The second has no digest while no feeder is calibrated.
  [[nodiscard]] const ToleranceRecord& get_tolerances() const {
    return heads_.topology ? heads_.topology->record.tolerances() : ToleranceRecord::default_instance();
  }
  [[nodiscard]] const BlobReference& get_calibration() const { return get_tolerances().calibration(); }
  // Whether etcd has answered within `maximum_age`.
  [[nodiscard]] bool has_contact(Duration maximum_age) const;

  // Returns nullptr, and starts loading, if a record is not known yet.
  const TopologyRecord* find_topology_record(SnapshotId undecided_snapshot_id);
  // Returns the last version that starts at each snapshot of the range, oldest first, preceded by the version that
  // `first_undecided_id` uses if that starts earlier. Returns none, and starts loading, if a record is not known yet.
  std::vector<const TopologyRecord*> find_topology_records(SnapshotId first_undecided_id, SnapshotId last_id);
  // Returns std::nullopt until the snapshot's own version is planned and loaded.
  std::optional<LoadedTopology> find_topology(SnapshotId undecided_snapshot_id);
  // Returns the newest version that is planned, or std::nullopt while it is loading.
  std::optional<LoadedTopology> find_newest_topology();
  // Like those two, but they load no area.
  std::optional<PlannedTopology> find_planned_topology(SnapshotId undecided_snapshot_id);
  std::optional<PlannedTopology> find_newest_planned_topology();
  // The highest argument of find_topology and find_planned_topology so far.
  [[nodiscard]] SnapshotId get_requested_snapshot_id() const { return requested_snapshot_id_; }
  // Passes one page of consecutive versions from `first_version` on, or none after a failure. The callback runs inside
  // the call if the view has that version.
  void read_versions(TopologyVersion first_version, TopologyVersion last_version,
                     const std::function<void(std::vector<TopologyRecord>)>& callback);
  // Returns nullptr while it is loading. That of the initial model is empty.
  std::shared_ptr<const ModelActivation> find_activation(const TopologyRecord& record);

  [[nodiscard]] const PlannedLayouts& get_planned_layouts() const { return planned_layouts_; }
  // 0 until the first switched version is planned.
  [[nodiscard]] std::int64_t get_layout_revision() const { return layout_revision_; }

  [[nodiscard]] const Placement& get_placement() const { return placement_; }
  // 0 until a placement exists.
  [[nodiscard]] std::int64_t get_placement_revision() const { return placement_revision_; }
  // A feeder that the placement does not list runs on the workers of the listed one before it, or else of the first.
  // Without any placement the result is nullptr or empty.
  [[nodiscard]] const FeederPlacement* find_placement(Id feeder_id) const;
  [[nodiscard]] std::vector<std::string> get_workers(Id feeder_id) const;

  LayoutCache& get_layouts() { return layouts_; }
  LogReader& get_log_reader() { return log_reader_; }

 private:
  void report_heads(const LogHeads& heads) const;
  void apply_commit(const CommitEntry& entry);
  void apply_topology(const TopologyEntry& entry);
  void apply_placement(std::string_view bytes, std::int64_t revision);
  void apply_planned_layouts(std::string_view bytes, std::int64_t revision);
  void load_version(TopologyVersion version);
  // Returns the snapshot's version and its layout, or nullptr and an empty layout until that is planned.
  std::pair<const TopologyRecord*, PlannedLayout> find_own_layout(SnapshotId undecided_snapshot_id);
  std::optional<PlannedTopology> find_indexed_topology(const TopologyRecord& record, const PlannedLayout& planned);
  std::optional<LoadedTopology> find_loaded_topology(const PlannedLayout& planned, TopologyVersion model_version);

  Environment& environment_;
  const ClusterDescription& cluster_;
  Callback on_change_;
  std::function<void(const Envelope&)> read_observer_ = [](const Envelope&) {};
  LogReader log_reader_;
  LayoutCache layouts_;
  BlobCache<ModelActivation> activations_;

  LogHeads heads_;
  // May have gaps.
  std::map<TopologyVersion, TopologyRecord> versions_;
  PlannedLayouts planned_layouts_;
  std::int64_t layout_revision_ = 0;
  SnapshotId requested_snapshot_id_ = 0;
  Placement placement_;
  std::int64_t placement_revision_ = 0;
  std::optional<Duration> last_contact_time_;
  bool is_reading_heads_ = false;
  bool is_reading_placement_ = false;
  bool is_loading_version_ = false;
};

}  // namespace gridse::protocol
