#pragma once

// Keeps the frames that a gateway stamps with the cluster time from confirming that time (journal/clock-steps.md).
//
// While the cluster time is far beyond the last decided snapshot, there has been an outage or the clocks are ahead. A
// source with its own clock tells which. So the gateway's own frames wait until one agrees, or until no gateway has
// heard for some periods of a source whose times continue those of the log.

#include "cluster/cluster.h"
#include "cluster/schema/messages.pb.h"

namespace gridse::protocol {

class ClockGuard {
 public:
  struct Times {
    std::int64_t cluster_time_ms = 0;
    SnapshotId expired_snapshot_id = 0;
  };

  // The references must outlive this object.
  ClockGuard(Environment& environment, const ClusterDescription& cluster)
      : environment_(environment), cluster_(cluster) {}

  // `time_ms` is the present by a source's own clock. Returns a description if it contradicts the cluster time.
  std::optional<std::string> record_source_time(std::int64_t time_ms, Times times);
  void handle_message(const std::string& sender, const Envelope& message, SnapshotId expired_snapshot_id);
  // Whether a frame with the cluster time may be submitted. While it may not, the calls also query the other gateways.
  bool admit_own_frame(Times times);
  // Describes the last contradiction, for the frame lead limit.
  [[nodiscard]] std::optional<std::string> describe_conflict(SnapshotId expired_snapshot_id) const;

 private:
  struct Conflict {
    std::int64_t source_time_ms = 0;
    Duration time{};  // monotonic, like the members below
    std::string description;
  };

  [[nodiscard]] Duration get_age(Duration time) const { return environment_.get_monotonic_time() - time; }
  [[nodiscard]] Duration get_listening_duration() const;
  [[nodiscard]] bool is_current(const Conflict& conflict, SnapshotId expired_snapshot_id) const;
  [[nodiscard]] bool has_own_conflict(SnapshotId expired_snapshot_id) const;

  Environment& environment_;
  const ClusterDescription& cluster_;
  Conflict conflict_;
  Conflict peer_conflict_;
  // The expired snapshot directly after which the sources' times began to contradict. A source that has always been
  // slow, and so is no evidence after an outage, does not begin there.
  SnapshotId conflict_start_id_ = 0;
  std::int64_t confirmed_time_ms_ = 0;
  Duration listening_start_time_{};
  std::optional<Duration> request_time_;
};

}  // namespace gridse::protocol
