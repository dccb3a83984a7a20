#pragma once

// The gateway's write path. It validates frames, keeps them until their snapshot has an outcome, routes their slices
// to the workers, and forwards topology changes to the coordinators. Each callback runs exactly once, on the main
// thread, possibly inside the call that registered it.

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/cluster.h"
#include "cluster/schema/messages.pb.h"
#include "grid/element_matching.h"
#include "grid/freeze_detector.h"
#include "grid/types.h"

namespace gridse::protocol {

enum class IngestStatus : std::uint8_t {
  kAccepted,     // also for a repeated request
  kLate,         // the snapshot has an outcome, which is normal at a second gateway, or the stream is shed
  kInvalid,      // nothing was changed
  kConflict,     // the same frame or request_id was received before with a different body, which stands
  kOverloaded,   // a memory limit was reached
  kUnavailable,  // the cluster is not reachable; a topology change may or may not have been recorded
};

struct FrameResult {
  IngestStatus status = IngestStatus::kAccepted;
  std::string message;  // empty for kAccepted
};

struct TopologyChangeRequest {
  std::string request_id;
  std::optional<std::int64_t> effective_time_ms;
  // The request's `update` object, not yet validated.
  std::string update_json;
  std::string author;
  // A durable Model to activate instead of an update, and its network_digest.
  std::optional<BlobReference> model;
  std::string network_digest;
  // These also replace the update.
  std::optional<CalibrationChange> calibration_change;
  std::optional<BlobReference> telemetry_files;
  // As in TopologyRequest.
  std::string original_update_json;
  std::string restored_update_json;
  TopologyVersion restored_version = 0;
  // As TopologyRequest.renumbering and the fields after it. Absent for the active model.
  std::optional<grid::ElementMatching> matching;
  // A caller that works on a request before submitting it sets this first, from Ingest::get_arrival_position.
  std::optional<ArrivalPosition> arrival;
  // As in TopologyRequest.
  bool accepts_lost_states = false;
  // Also replaces the update. Ascending.
  std::vector<std::int32_t> released_element_ids;
  std::optional<LoadProfileChange> load_profile_change;  // likewise
  // As in TopologyRequest.
  TopologyVersion named_model_version = 0;
  TopologyVersion lookup_version = 0;
};

struct TopologyChangeResult {
  IngestStatus status = IngestStatus::kAccepted;
  std::string message;    // empty for kAccepted
  TopologyRecord record;  // durable; set only for kAccepted
  // With kUnavailable: the rollback must be repeated with the restored states of the newest version.
  bool needs_restored_states = false;
};

class Ingest : public Role {
 public:
  using FrameCallback = std::function<void(const FrameResult&)>;
  using TopologyChangeCallback = std::function<void(const TopologyChangeResult&)>;

  // `body` is a JSON or binary frame with the IDs of `model_version`, which is 0 if the source has named no model.
  virtual void submit_frame(SnapshotId snapshot_id, const std::string& stream, std::string body,
                            TopologyVersion model_version, FrameCallback callback) = 0;
  void submit_frame(SnapshotId snapshot_id, const std::string& stream, std::string body, FrameCallback callback) {
    submit_frame(snapshot_id, stream, std::move(body), 0, std::move(callback));
  }
  // The snapshot then does not wait for the stream. A frame that arrives before the commit is still used.
  virtual FrameResult declare_stream_failed(SnapshotId snapshot_id, const std::string& stream) = 0;
  // For telemetry, whose frames and failures have the cluster's own time: see ClockGuard.
  virtual void record_source_time(std::int64_t time_ms) = 0;
  virtual bool admit_own_frame() = 0;
  virtual void submit_topology_change(const TopologyChangeRequest& request, TopologyChangeCallback callback) = 0;
  // For a request that is read now. Empty until the gateway has read the topology log.
  [[nodiscard]] virtual std::optional<ArrivalPosition> get_arrival_position() const = 0;
  // Lets the first frames wait briefly for the next call.
  virtual void await_frozen_readings() = 0;
  // `readings` are frozen in the newest estimate. Each stays so until its sensor delivers another value.
  virtual void restore_frozen_readings(grid::FrozenReadings readings) = 0;
  // Returns why a snapshot sent to this gateway now would not be published, or std::nullopt if it would.
  [[nodiscard]] virtual std::optional<std::string> find_unready_reason() const = 0;
  // Empty until a coordinator has answered.
  [[nodiscard]] virtual std::optional<std::int64_t> get_cluster_time_ms() const = 0;
};

std::unique_ptr<Ingest> make_ingest(Environment& environment, const ClusterDescription& cluster);

}  // namespace gridse::protocol
