#pragma once

// Copies held values between the gateways, so that they build equal frames after one has missed messages. It has no
// clock and does no I/O.
//
// During an outage of a source, which includes the time before its start, a gateway polls each peer for the points that
// have had a message. It stops after a pass that the peer began with all messages up to the end of that outage. Until a
// first pass is complete, the outage continues for the frames' ranks, unless the peer does not answer.
//
// A transfer also copies the intervals of slow points without a hold, and the keys that are no quality codes. A source
// without holds does not affect the ranks, because every point is expected in the three snapshots after an outage.

#include "ingest/collector.h"
#include "protocol/held_values.pb.h"

namespace gridse::ingest {

class HoldReplicator {
 public:
  // The message may be lost, delayed or duplicated.
  using MessageSender = std::function<void(const std::string& peer, const protocol::HeldValuesMessage&)>;

  static constexpr Milliseconds kTickInterval{50};
  // With one request per tick, it limits the share of a peer's time that a large transfer takes.
  static constexpr int kDefaultPageSize = 4000;

  // `model` and `collector` must outlive this object.
  HoldReplicator(const TelemetryModel& model, Collector& collector, const std::vector<std::string>& peers,
                 MessageSender send_message, int page_size = kDefaultPageSize);

  // Call it every kTickInterval.
  void handle_tick(std::int64_t time_ms);
  void handle_message(const std::string& sender, const protocol::HeldValuesMessage& message, std::int64_t time_ms);
  // They carry the values of unchanged rows from one point map to the next.
  [[nodiscard]] protocol::HeldValuesReply export_points() const;
  void import_points(const protocol::HeldValuesReply& reply, std::int64_t time_ms);

 private:
  // The transfer of one source from one peer.
  struct Transfer {
    std::string peer;
    Index source = 0;
    bool has_holds = false;
    std::optional<Outage> outage;
    std::optional<std::int64_t> missing_since_ms;  // empty once nothing is missing
    bool needs_full_pass = false;  // which selects by missing_since_ms; the others select by peer_progress_ms
    bool is_full_pass = false;
    bool has_full_pass = false;         // since the outage last changed
    std::int64_t peer_progress_ms = 0;  // at the start of the last pass
    std::int64_t peer_time_ms = 0;      // likewise
    protocol::HeldValuesMessage request;
    std::optional<Milliseconds> reply_delay;  // while `request` is unanswered
  };

  void record_outage(Transfer& transfer);
  void send_request(Transfer& transfer, std::int64_t time_ms);
  [[nodiscard]] protocol::HeldValuesMessage make_reply(const protocol::HeldValuesMessage& message,
                                                       std::int64_t time_ms) const;
  [[nodiscard]] std::optional<protocol::HeldPoint> encode_point(Index point,
                                                                const protocol::HeldValuesRequest& request) const;
  void merge_point(Index point, const protocol::HeldPoint& copy, std::int64_t time_ms);
  void handle_reply(Transfer& transfer, const protocol::HeldValuesReply& reply, std::int64_t time_ms);

  const TelemetryModel& model_;
  Collector& collector_;
  MessageSender send_message_;
  int page_size_;
  std::map<std::string, std::vector<std::pair<Index, std::string>>> points_by_source_;  // with their rows' digests
  boost::unordered_flat_map<std::string, Index> points_by_digest_;
  std::vector<Transfer> transfers_;
};

}  // namespace gridse::ingest
