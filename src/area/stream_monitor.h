#pragma once

// Knows when each stream last delivered, and so which streams a snapshot need not wait for (journal/silent-streams.md).
//
// Only a published manifest makes a stream silent, so a host that is cut off from the gateways cannot mistake
// its own failure for that of the streams. A frame before the input cutoff ends the silence, even if it was too late to
// use. A stream that skips snapshots regularly is awaited in the one for which it is due, which
// the manifests record for hosts that restart. A source may also declare a
// stream as failed for one snapshot.

#include <set>
#include <unordered_map>

#include "cluster/schema/messages.pb.h"
#include "records/cluster_view.h"

namespace gridse::protocol {

// Indices into Directory.stream_names.
using StreamSet = std::set<Index>;

// Returns the snapshot ID of `manifest` and its entries for the absent ones of `streams`, which is ascending.
Manifest select_absent_streams(const Manifest& manifest, const Directory& directory, std::span<const Index> streams);

class StreamMonitor {
 public:
  explicit StreamMonitor(const ClusterDescription& cluster) : cluster_(cluster) {}

  // `time_ms` is the cluster time. The notice's snapshot may be decided.
  void record_arrivals(const FrameNotice& notice, std::int64_t time_ms);
  // Lets the arrivals under this topology's model count under the next model too.
  void record_topology(const PlannedTopology& topology);

  // The longest delay of the stream's recent frames, or std::nullopt if this host has heard of none.
  [[nodiscard]] std::optional<Duration> find_peak_delay(const PlannedTopology& topology, Index stream) const {
    const Arrivals arrivals = get_arrivals(topology, stream);
    return arrivals.snapshot_id > 0 ? std::optional(arrivals.peak_delay) : std::nullopt;
  }

  // In both, `previous` is the manifest of the newest published estimate, or its select_absent_streams.
  [[nodiscard]] StreamSet find_silent_streams(const Manifest& previous, const PlannedTopology& topology,
                                              SnapshotId snapshot_id) const;
  // `frameless_streams` are those for which the host knows no frame of the manifest's snapshot. Gateways
  // delay the sources of shed feeders, so a stream that has ever delivered is counted only if it is in
  // `expected_streams`.
  void add_absent_streams(const Manifest& previous, const PlannedTopology& topology, const StreamSet& frameless_streams,
                          const StreamSet& expected_streams, Manifest& manifest) const;

  // Adds the streams of `areas`, which is ascending.
  void fill_report(const PlannedTopology& topology, std::span<const Index> areas, SnapshotId decided_snapshot_id,
                   Duration input_cutoff, NodeReport& node_report) const;

 private:
  struct Arrivals {
    // Of the newest frame.
    SnapshotId snapshot_id = 0;
    Duration delay{0};
    // Decays with each frame.
    Duration peak_delay{0};
    // The arrival of the last frame that preceded its input cutoff.
    std::int64_t timely_time_ms = 0;
    // The two newest snapshots with such a frame.
    SnapshotId timely_snapshot_id = 0;
    SnapshotId previous_timely_snapshot_id = 0;

    // Returns the snapshot that follows those at the same interval.
    [[nodiscard]] SnapshotId get_due_snapshot_id() const {
      return (2 * timely_snapshot_id) - previous_timely_snapshot_id;
    }
    void record_timely_snapshot(SnapshotId id);
    void record_timely_snapshots(const Manifest::AbsentStream& stored);
    // `other` has other frames of the same stream.
    void merge_arrivals(const Arrivals& other);
  };

  // Stream indices depend on the model.
  struct ModelArrivals {
    std::shared_ptr<const Directory> directory;
    // Once `directory` is set, each is shared with the stream of that name in the previous model.
    std::unordered_map<Index, std::shared_ptr<Arrivals>> streams;
    // Of the newest snapshots.
    std::map<SnapshotId, StreamSet> failed_streams;
  };

  [[nodiscard]] Arrivals get_arrivals(const PlannedTopology& topology, Index stream) const;

  const ClusterDescription& cluster_;
  // Of the two newest models.
  std::map<TopologyVersion, ModelArrivals> models_;
};

}  // namespace gridse::protocol
