#pragma once

// The state that the parts of one round share: one host's work on one range of areas and one snapshot.

#include "area/host_context.h"
#include "area/offer.h"

namespace gridse::protocol {

// A certificate before its own blobs are stored.
struct Draft {
  RangeCertificate certificate;
  std::vector<Blob> blobs;
  Digest solve_digest;
  // It has the children's predictions, so the confirmation needs another draft.
  bool is_predicted = false;
};

class RoundContext {
 public:
  RoundContext(HostContext& host, SnapshotId snapshot_id, AreaRange range, Callback advance)
      : host(host), snapshot_id(snapshot_id), range(range), trigger_(host.environment, std::move(advance)) {}

  // Both require a topology.
  [[nodiscard]] Index get_area_count() const { return topology.index->areas_size(); }
  void send_message(AreaRange recipient, RangeMessage message, std::span<const std::string> hosts = {}) const;
  [[nodiscard]] bool is_root() const { return topology.index && range.count == get_area_count(); }

  void schedule_advance(Duration delay = Duration(0)) { get_trigger().schedule_run(delay); }
  bool check_time_reached(std::int64_t time_ms) { return host.check_time_reached(time_ms, get_trigger()); }
  [[nodiscard]] std::int64_t get_elapsed_ms() const { return host.get_time_ms() - snapshot_id; }
  [[nodiscard]] Duration get_resend_interval() const { return host.cluster.cutoffs.get_resend_interval(); }
  // Before an unanswered request is repeated. At a short period, the resend interval can be less than a round trip.
  [[nodiscard]] Duration get_response_timeout() const {
    return std::max(get_resend_interval(), host.cluster.round_trip + (get_resend_interval() / 3));
  }
  [[nodiscard]] std::int64_t get_factor_cutoff_time_ms() const;
  // For a child that is still at work.
  [[nodiscard]] std::int64_t get_latest_factor_cutoff_time_ms() const {
    return std::max(get_factor_cutoff_time_ms(), snapshot_id + host.get_latest_cutoffs().factors.count());
  }
  // For what a working host does at once.
  [[nodiscard]] Duration get_hedge_delay() const { return (get_resend_interval() / 6) + host.cluster.round_trip; }
  [[nodiscard]] bool is_large(const RangeOffer& offer) const {
    return offer.boundary_bus_ids_size() >= 2 * host.cluster.large_range_boundary_count;
  }
  // Returns the host of the range `child` that has the same position among its twins as `parent` has among its own.
  // Returns std::nullopt if `parent` is a substitute, or if the child has only one host.
  [[nodiscard]] std::optional<std::string> find_partner(const std::string& parent, AreaRange child) const;
  // Only then is the previous estimate final.
  [[nodiscard]] bool is_oldest_undecided() const {
    return host.view.get_decided_snapshot_id() + host.cluster.period.count() == snapshot_id;
  }

  // Adds the interval since the last activity to the busy duration, unless it exceeds `interval_limit`.
  void record_activity(Duration interval_limit = Duration::max());
  void record_progress();

  // Sets the frames of `fingerprints` that an area outside the range may use.
  void set_shared_frames(Fingerprints fingerprints, RangeOffer& offer) const;
  // Completes `manifest` and appends it to `draft`. Returns false while that must wait for the previous estimate.
  bool add_area_manifest(Index area, const Layout& layout, AreaManifest manifest, Draft& draft) const;

  HostContext& host;
  const SnapshotId snapshot_id;
  const AreaRange range;
  // Has no index while the snapshot's version is unknown. Every attempt belongs to this version.
  PlannedTopology topology;
  // Cluster times.
  std::int64_t adoption_time_ms = 0;
  std::int64_t resend_time_ms = 0;
  std::int64_t activity_time_ms = host.get_time_ms();
  Duration busy_duration{0};
  // The busy duration at an area's last frame. A region has the longest of its areas'.
  Duration ingest_duration{0};
  // From the snapshot's time to the last frame before the first attempt.
  Duration frame_time{0};

 private:
  // The commit follows the root in the same run.
  Trigger& get_trigger() { return topology.index && !is_root() ? trigger_ : host.trigger; }

  Trigger trigger_;
};

// Returns the manifest of an area without any shard.
AreaManifest make_stale_manifest(const Layout& layout);

}  // namespace gridse::protocol
