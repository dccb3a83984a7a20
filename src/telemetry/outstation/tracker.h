#pragma once

// The part of the Collector that follows the outstations' links. It has no clock and does no I/O.
//
// Each measurement of an outstation is a held value. Once the progress of its link reaches a snapshot, the unchanged
// values are confirmed, and the frames stop waiting for that source. The gateway then sends its values to the others
// that have no connection, so that they can build the next frame if it fails. When no gateway is connected, the values
// are dropped.

#include "telemetry/hold_replicator.h"

namespace gridse::telemetry::outstation {

class Tracker {
 public:
  // Both are optional, and correspond to the functions of Source.
  struct Handlers {
    std::function<void(Index source, bool is_permitted)> on_link_permission;
    std::function<void(Index source, std::int64_t time_ms)> on_poll_request;
  };

  // The references must outlive this object.
  Tracker(const TelemetryModel& model, std::vector<SourceStatus>& statuses, LinkTable& links, Substitutes& substitutes,
          FrameAssembler& assembler, HoldReplicator& replicator, Timing timing, Handlers handlers);

  // Both return whether a frame may have become due.
  bool handle_progress(Index source, std::int64_t progress_time_ms, std::int64_t time_ms);
  bool handle_copy(const protocol::HeldValuesMessage& message, std::int64_t time_ms);
  // Call it after LinkTable::update_links. A gateway that is cut off from the cluster leaves its links to the others.
  void update_links(bool is_cut_off, std::int64_t time_ms);
  void send_copies();
  // Extends a switching by the settling time of the point's source, and requests a poll after it.
  TimeRange handle_switching(Index point, TimeRange time);

  // Returns the last snapshot for which another gateway has confirmed the outstation's points, or 0.
  [[nodiscard]] std::int64_t get_peer_progress_time_ms(Index source) const {
    return states_.at(source).peer_progress_time_ms;
  }

 private:
  struct State {
    const ClientOptions* options = nullptr;
    std::vector<Index> points;  // its measurements
    bool is_permitted = false;
    bool was_delivering = false;
    bool was_connecting = false;  // or connected
    // When this gateway was last connected, or got a copy. 0 at the start, when it has the previous point map's values.
    std::optional<std::int64_t> link_time_ms = 0;  // empty once the values have been dropped
    bool has_values = false;                       // from a poll or a copy
    std::int64_t confirmed_snapshot_id = 0;
    std::int64_t peer_progress_time_ms = 0;
    bool is_copy_due = false;
    std::int64_t requested_poll_time_ms = 0;
  };

  void drop_values_of_lost_link(Index source, State& state, std::int64_t time_ms);

  const TelemetryModel& model_;
  std::vector<SourceStatus>& statuses_;
  LinkTable& links_;
  Substitutes& substitutes_;
  FrameAssembler& assembler_;
  HoldReplicator& replicator_;
  Timing timing_;
  Handlers handlers_;
  std::map<Index, State> states_;  // by source index
};

}  // namespace gridse::telemetry::outstation
