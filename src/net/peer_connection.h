#pragma once

// One authenticated connection between two nodes. Internal to gridse::net.
//
// A message is a 4-byte big-endian length and that many bytes. Each end first sends a Hello, then the HMAC-SHA-256 of
// its direction and both Hello messages under the shared secret. The secret itself is never sent.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "net/connection.h"
#include "net/transport.h"

namespace gridse::net {

class PeerConnection : public Connection {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void handle_established(PeerConnection& connection) = 0;
    virtual void handle_message(PeerConnection& connection, std::string payload) = 0;
    virtual void handle_write_progress(PeerConnection& connection) = 0;
    virtual void handle_close(PeerConnection& connection, const std::string& reason) = 0;
  };

  // `peer_name` is given for an outbound connection only. `options` and `observer` must stay valid until it closes.
  PeerConnection(EventLoop& loop, const TransportOptions& options, Observer& observer,
                 const std::optional<std::string>& peer_name);

  void write_message(const SharedBytes& payload);

  // Empty for an inbound connection until it is established.
  [[nodiscard]] const std::string& get_peer_name() const { return peer_name_; }

 private:
  enum class Phase : std::uint8_t { kAwaitingHello, kAwaitingProof, kEstablished };

  void handle_open() override;
  void handle_data(std::string_view data) override;
  void handle_write_progress() override;
  void handle_close(const std::string& reason) override;

  void handle_length_prefix(const std::string& prefix);
  void handle_payload(std::string payload);
  void handle_hello(std::string payload);
  void handle_proof(const std::string& proof);
  [[nodiscard]] std::string compute_proof(bool is_from_outbound_end) const;

  const TransportOptions& options_;
  Observer& observer_;
  bool is_outbound_;
  Phase phase_ = Phase::kAwaitingHello;
  std::string peer_name_;
  std::string claimed_name_;
  std::string sent_hello_;
  std::string received_hello_;
  std::string input_;                        // The received part of the length prefix or of the payload.
  std::optional<std::size_t> payload_size_;  // Set while a payload is being received.
};

}  // namespace gridse::net
