#pragma once

// Length-prefixed messages between named nodes over TCP, with optional mutual TLS.
//
// Delivery is at most once: a message is lost if its connection or a connection attempt fails, or if it is dropped from
// a full or expired queue. Messages to one peer arrive in order while the connection lasts. Connections are opened on
// first use or by connect_peer, and are reopened automatically. Both ends check the cluster ID, the protocol version,
// the peer's name and its knowledge of the shared secret before any message passes.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/address.h"
#include "net/event_loop.h"
#include "net/shared_bytes.h"
#include "net/tls.h"

namespace gridse::net {

struct TransportOptions {
  std::string node_name;
  std::map<std::string, Address> addresses;  // Of every node, this one included, by name.
  std::string cluster_id;
  std::string secret;
  std::uint32_t protocol_version = 1;
  std::optional<TlsFiles> tls;
  std::size_t max_message_bytes = std::size_t{2047} << 20;
  // Per peer. Above it the oldest messages are dropped, but never the newest.
  std::size_t max_queue_bytes = std::size_t{128} << 20;
  // A message that has waited this long for a connection is dropped.
  Duration queue_timeout = std::chrono::seconds(2);
  // Shorter than the kernel's first SYN retransmission, so that a healed partition is noticed sooner.
  Duration connect_timeout = std::chrono::milliseconds(500);
  Duration max_reconnect_delay = std::chrono::milliseconds(200);
  // A connection whose data the peer's kernel has not acknowledged for this long is replaced.
  Duration acknowledgement_timeout = std::chrono::seconds(2);
};

class Transport {
 public:
  using MessageHandler = std::function<void(const std::string& sender_name, std::string payload)>;

  // Listens at once. Throws InputError if the address is unavailable or a TLS file is invalid.
  Transport(EventLoop& loop, TransportOptions options, MessageHandler on_message);
  ~Transport();
  Transport(const Transport&) = delete;
  Transport& operator=(const Transport&) = delete;

  [[nodiscard]] const std::string& get_node_name() const;

  // Never blocks. `peer_name` may be this node's name. A message to a name that is not in `addresses` is lost.
  void send_message(const std::string& peer_name, SharedBytes payload,
                    std::optional<std::int64_t> expiry_key = std::nullopt);
  // Drops the messages that still wait for a slow or absent peer, and have an `expiry_key` up to `last_key`.
  void drop_messages_up_to(std::int64_t last_key);
  // Returns the peers to which connections have failed for `timeout`, most recently within `timeout`.
  [[nodiscard]] std::vector<std::string> list_unreachable_peers(Duration timeout) const;
  // Adds an entry to `addresses`. Does nothing if the name has one.
  void add_peer(const std::string& peer_name, const Address& address);
  // Keeps a connection open from now on, so that the first message does not wait for a handshake.
  void connect_peer(const std::string& peer_name);
  // Undoes connect_peer.
  void release_peer(const std::string& peer_name);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace gridse::net
