#pragma once

// Builds one frame per snapshot for every stream that has a mapped sensor. It has no clock and does no I/O.
//
// Two gateways build the same frames. A frame with more information is released earlier, and workers prefer it, so a
// gateway that has restarted or lost a source cannot win against a healthy one. A frame whose points have all arrived
// is released at once.
//
// A point that has missed three of its intervals is not expected, and the wait ends when the expected points have
// arrived. An outage of this gateway says nothing about a point, since the other gateway may have received it. So the
// snapshots of an outage have the whole wait and the last rank, and a point's missed intervals count from its end.
//
// An outstation's points never arrive, because they are all held. A frame waits until that source is complete instead.

#include "grid/frame.h"
#include "telemetry/substitutes.h"

namespace gridse::telemetry {

// Of a frame that lacks points. Each rank adds a twelfth of the wait, or less if that would reach the input cutoff.
enum class FrameRank : std::uint8_t {
  kHeld,        // each missing point has a held value
  kIncomplete,  // no source of the stream has had an outage since the previous snapshot's wait
  kDisconnected,
};

struct Timing {
  Milliseconds period{};
  Milliseconds wait{};
  Milliseconds input_cutoff = Milliseconds::max();

  [[nodiscard]] Milliseconds get_rank_step() const {
    return std::max(std::min(wait / 12, (input_cutoff - wait) / 3), Milliseconds(1));
  }
  // Both count from the snapshot's time.
  [[nodiscard]] Milliseconds get_release_delay(FrameRank rank) const {
    return wait + get_rank_step() * static_cast<int>(rank);
  }
  [[nodiscard]] Milliseconds get_last_release_delay() const { return get_release_delay(FrameRank::kDisconnected); }
  // Returns the first snapshot ID after `time_ms`.
  [[nodiscard]] std::int64_t get_next_snapshot_id(std::int64_t time_ms) const {
    return (time_ms / period.count() + 1) * period.count();
  }
  [[nodiscard]] std::int64_t get_last_snapshot_id(std::int64_t time_ms) const {
    return get_next_snapshot_id(time_ms) - period.count();
  }
  [[nodiscard]] std::int64_t get_nearest_snapshot_id(std::int64_t time_ms) const {
    return get_next_snapshot_id(time_ms - period.count() / 2);
  }
};

struct StreamFrame {
  std::int64_t snapshot_id = 0;
  std::string stream;
  std::vector<grid::SensorUpdate> updates;  // not empty
};

// The snapshots for which a point last arrived.
struct ArrivalInterval {
  std::int64_t previous_snapshot_id = 0;
  std::int64_t last_snapshot_id = 0;
};

class FrameAssembler {
 public:
  using FrameHandler = std::function<void(StreamFrame)>;
  // No gateway will have a frame of the stream for that snapshot.
  using FailureHandler = std::function<void(std::int64_t snapshot_id, const std::string& stream)>;
  enum class Outcome : std::uint8_t { kAccepted, kDuplicate, kLate };

  // The first three arguments must outlive this object. The first snapshot is the one after `time_ms`.
  FrameAssembler(const TelemetryModel& model, const Substitutes& substitutes, const std::vector<SourceStatus>& statuses,
                 Timing timing, std::int64_t time_ms, FrameHandler on_frame, FailureHandler on_failure);

  void prefetch_point(Index point) const { __builtin_prefetch(&entries_[point]); }
  // Records that a measurement point has arrived; without `value`, as invalid. Its time is `offset` after the
  // snapshot's. The nearest value stands, and of equally near ones the first.
  Outcome add_value(Index point, std::int64_t snapshot_id, const std::optional<PointValue>& value, Milliseconds offset,
                    std::int64_t arrival_time_ms);
  // Records that a point has not stopped, although its value may have come too late for this gateway.
  void record_arrival(Index point, std::int64_t snapshot_id);
  // The frame does not wait for this measurement point any more.
  void record_omission(Index point, std::int64_t snapshot_id);
  // No gateway will know more of the source for this snapshot, so no frame waits for it.
  void complete_source(Index source, std::int64_t snapshot_id);
  // Releases the frames that are due. Returns the time at which to call it again.
  std::int64_t release_due_frames(std::int64_t time_ms);

  // Empty unless the point is expected, has an interval above the period, and may have arrived since `since_ms`.
  [[nodiscard]] std::optional<ArrivalInterval> find_slow_interval(Index point, std::int64_t since_ms) const;
  // Expects a point without a hold for at least as long as the gateway that observed `interval`.
  void merge_interval(Index point, ArrivalInterval interval);
  // The outages of these sources continue, because another gateway may hold values that this one lacks.
  void set_incomplete_sources(std::set<Index> sources) { incomplete_sources_ = std::move(sources); }
  // Another gateway has the outstation's values, and this one has none. The two frames would have the same rank, so no
  // frame is released for a stream whose outstations are all left to a peer.
  void set_left_to_peer(Index source, bool is_left) { source_states_[source].is_left_to_peer = is_left; }

 private:
  struct Stream {
    std::vector<Index> points;      // ascending, so a sensor's points are adjacent
    std::size_t awaited_count = 0;  // of the points with an address
    std::set<Index> sources;
  };
  struct Slot {
    bool is_expected = false;
    bool has_arrived = false;
    Milliseconds distance{};  // from the snapshot's time
    std::optional<PointValue> value;
  };
  struct PendingFrame {
    std::vector<Slot> slots;  // one per Stream::points, from the first arrival until the release
    std::size_t arrived_count = 0;
    std::optional<std::size_t> outstanding_count;  // of the expected points; empty if none is expected
    Milliseconds saved_wait{0};
    std::int64_t settled_time_ms = 0;  // from which no arrived value can be followed by a nearer one
    bool is_released = false;
  };
  struct PointEntry {
    Index stream = 0;
    Index slot = 0;
    std::int64_t last_snapshot_id = 0;  // for which the point arrived
    std::int64_t interval_ms = 0;
    bool has_arrived = false;  // otherwise last_snapshot_id is the one before this gateway's start
  };
  // In an outage, the source is disconnected or stalled, or has lost messages, or this gateway is paused.
  struct SourceState {
    std::optional<std::uint32_t> interruption_count;  // when it was last seen; empty if it was not delivering
    std::int64_t outage_snapshot_id = 0;              // the newest snapshot whose values may have been lost
    std::int64_t complete_snapshot_id = 0;
    bool is_left_to_peer = false;
  };

  void record_outages(std::int64_t time_ms, bool was_paused);
  [[nodiscard]] bool is_expected(Index point, std::int64_t snapshot_id) const;
  PendingFrame& get_pending_frame(std::int64_t snapshot_id, Index stream);
  [[nodiscard]] bool is_complete(Index source, std::int64_t snapshot_id) const {
    return source_states_[source].complete_snapshot_id == snapshot_id;
  }
  [[nodiscard]] bool is_stream_complete(const Stream& stream, std::int64_t snapshot_id) const;
  [[nodiscard]] bool is_left_to_peer(const Stream& stream) const;
  [[nodiscard]] bool has_expected_values(std::int64_t snapshot_id, const Stream& stream,
                                         const PendingFrame& frame) const;
  [[nodiscard]] bool is_due(std::int64_t snapshot_id, Milliseconds age, const Stream& stream,
                            const PendingFrame& frame) const;
  void release_frame(std::int64_t snapshot_id, Index stream, PendingFrame& frame);

  const TelemetryModel& model_;
  const Substitutes& substitutes_;
  const std::vector<SourceStatus>& statuses_;
  Timing timing_;
  FrameHandler on_frame_;
  FailureHandler on_failure_;               // optional
  std::vector<Stream> streams_;             // by the catalog's stream index
  std::vector<PointEntry> entries_;         // by point index
  std::vector<SourceState> source_states_;  // by source index
  std::set<Index> incomplete_sources_;
  std::int64_t first_open_snapshot_id_;
  std::map<std::int64_t, std::vector<PendingFrame>> pending_frames_;  // by snapshot ID, then by stream
};

}  // namespace gridse::telemetry
