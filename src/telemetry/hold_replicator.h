#pragma once

// Copies held values between the gateways, so that they build equal frames after one has missed messages. It has no
// clock and does no I/O. Merging is idempotent, so a reply may be repeated.
//
// During an outage of a source, which includes the time before its start, a gateway polls each peer for the points that
// have had a sample. If it has lost messages, it then fetches the peer's whole table, once the peer has every message
// up to the end of the outage. Until a first pass is complete, the outage continues for the frames' ranks, unless the
// peer does not answer.
//
// A pass also copies the intervals of slow points without a hold. A source without holds does not affect the ranks,
// because every point is expected in the three snapshots after an outage.

#include "telemetry/frame_assembler.h"
#include "telemetry/link_table.h"

namespace gridse::telemetry {

class HoldReplicator {
 public:
  static constexpr Milliseconds kTickInterval{50};
  // With one request per tick, it limits the share of a peer's time that a large transfer takes.
  static constexpr int kDefaultPageSize = 4000;

  // The references must outlive this object.
  HoldReplicator(const TelemetryModel& model, const std::vector<SourceStatus>& statuses, Substitutes& substitutes,
                 FrameAssembler& assembler, const std::vector<std::string>& peers, PeerSender send_message,
                 int page_size);

  // Copies the values of gateways that have given up the sources, until that is complete or they do not answer.
  void add_predecessors(const std::vector<std::string>& gateways);
  // Returns the time at which to call it again.
  std::int64_t send_due_requests(std::int64_t time_ms);
  void handle_message(const std::string& sender, const protocol::HeldValuesMessage& message);
  // They carry the values of unchanged rows from one point map to the next.
  [[nodiscard]] protocol::HeldValuesReply export_points() const;
  void import_points(const protocol::HeldValuesReply& reply);
  // An outstation's values need no request and no merge, because a connected gateway has all of them.
  void send_points(const std::string& source, std::int64_t snapshot_id, const std::vector<std::string>& peers);
  void replace_points(const protocol::HeldValuesReply& reply);

 private:
  // What one outage of a source still needs from one peer.
  struct Recovery {
    std::int64_t since_ms = 0;                // for the next pass
    std::optional<std::int64_t> end_time_ms;  // of the outage
    bool has_lost_messages = false;
    bool has_first_pass = false;
    bool is_last_pass = false;
    std::optional<Milliseconds> reply_delay;  // while a request is unanswered
  };
  struct Transfer {
    std::string peer;
    Index source = 0;
    bool has_holds = false;
    std::optional<std::uint32_t> interruption_count;  // at the last tick
    std::optional<Recovery> recovery;
    protocol::HeldValuesMessage request;
    bool is_from_predecessor = false;
  };

  void add_transfers(const std::vector<std::string>& gateways, bool are_predecessors);
  void send_message(const std::string& peer, protocol::HeldValuesMessage message);
  void update_recovery(Transfer& transfer, std::int64_t time_ms);
  void send_request(Transfer& transfer, std::int64_t time_ms);
  void handle_reply(Transfer& transfer, const protocol::HeldValuesReply& reply);
  [[nodiscard]] protocol::HeldValuesMessage make_reply(const protocol::HeldValuesMessage& message) const;
  void append_point(Index point, const std::string& row_digest, std::int64_t since_ms,
                    protocol::HeldValuesReply& reply) const;

  const TelemetryModel& model_;
  const std::vector<SourceStatus>& statuses_;
  Substitutes& substitutes_;
  FrameAssembler& assembler_;
  PeerSender send_message_;
  int page_size_;
  std::map<std::string, std::vector<std::pair<Index, std::string>>> points_by_source_;  // with their rows' digests
  boost::unordered_flat_map<std::string, Index> points_by_digest_;
  std::map<Index, bool> has_holds_by_source_;  // of the brokers
  std::vector<Transfer> transfers_;
  std::int64_t tick_time_ms_ = 0;
};

// Answers `message` for a gateway that has given up the sources. `points` is its last export.
protocol::Envelope make_final_reply(const protocol::HeldValuesMessage& message,
                                    const protocol::HeldValuesReply& points);

}  // namespace gridse::telemetry
