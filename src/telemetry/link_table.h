#pragma once

// What a gateway knows of all gateways' connections to the sources. It has no clock and does no I/O.
//
// An outstation for one master belongs to the gateway that connects first. The others wait until that one gives it up
// or falls silent. If two are connected, the later has displaced the earlier, which the outstation may not have told,
// so the earlier disconnects. A lost message can interrupt a connection, but never makes a value or a state wrong.

#include "cluster/schema/messages.pb.h"
#include "telemetry/config.h"

namespace gridse::telemetry {

// The message may be lost, delayed or duplicated.
using PeerSender = std::function<void(const std::string& peer, const protocol::Envelope&)>;

class LinkTable {
 public:
  static constexpr Milliseconds kSendInterval{100};
  static constexpr Milliseconds kPeerTimeout{750};

  // The references must outlive this object.
  LinkTable(const TelemetryConfig& config, const std::vector<SourceStatus>& statuses, Milliseconds period,
            const std::vector<std::string>& peers, PeerSender send_message);

  void record_message(Index source, std::int64_t time_ms) { links_[source].message_time_ms = time_ms; }
  // The next update tells the peers.
  void set_has_values(Index source, bool has_values) { links_[source].has_values = has_values; }
  void handle_message(const std::string& sender, const protocol::SourceLinks& message, std::int64_t time_ms);
  // Reads the statuses, and tells the peers. Call it at each snapshot's time, and at the returned time.
  std::int64_t update_links(std::int64_t time_ms);

  // These describe the time of the last update.
  // Whether this gateway may begin or keep a connection to an outstation for one master.
  [[nodiscard]] bool is_link_permitted(Index source) const;
  // One that has said nothing yet may be.
  [[nodiscard]] bool may_peer_be_connected(Index source) const;
  [[nodiscard]] bool has_peer_values(Index source) const;
  [[nodiscard]] std::vector<std::string> list_unconnected_peers(Index source) const;
  // Whether every gateway has stated that it can have no value of the source for this snapshot.
  [[nodiscard]] bool is_source_down(Index source, std::int64_t snapshot_id) const;

 private:
  struct Link {
    protocol::SourceLinks::State state = protocol::SourceLinks::IDLE;
    std::int64_t since_ms = 0;  // of being connected, or of not being so
    bool has_values = false;
    // Only this gateway's links have these.
    std::int64_t message_time_ms = 0;
    bool has_outcome = false;  // since this gateway's start, its own attempt has ended, or a gateway has connected

    [[nodiscard]] bool is_connected() const { return state == protocol::SourceLinks::CONNECTED; }
  };
  struct Peer {
    std::string name;
    std::int64_t arrival_time_ms = 0;        // of its last message, or this gateway's start
    std::int64_t send_time_ms = 0;           // by its clock; 0 without a message
    std::vector<std::optional<Link>> links;  // by source index; empty for a source that its files lack
  };

  // Returns whether the state has changed.
  bool update_link(Index source);
  void send_links();
  [[nodiscard]] bool is_recent(const Peer& peer) const {
    return Milliseconds(time_ms_ - peer.arrival_time_ms) <= kPeerTimeout;
  }

  const TelemetryConfig& config_;
  const std::vector<SourceStatus>& statuses_;
  std::int64_t period_ms_;
  PeerSender send_message_;
  std::map<std::string_view, Index> source_indices_;
  bool has_outstations_ = false;
  std::vector<Link> links_;  // by source index
  std::vector<Peer> peers_;
  std::int64_t time_ms_ = 0;
  std::int64_t send_time_ms_ = 0;
};

}  // namespace gridse::telemetry
