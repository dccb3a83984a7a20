#include "net/transport.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <unordered_map>
#include <vector>

#include "net/peer_connection.h"

namespace gridse::net {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kMinReconnectDelay = std::chrono::milliseconds(10);
// Messages move from a peer's queue, where they can be dropped, to its connection while that has less than this queued.
constexpr std::size_t kWriteWindowBytes = std::size_t{1} << 20;

struct QueuedMessage {
  SharedBytes payload;
  Clock::time_point expiry_time;
  std::optional<std::int64_t> expiry_key;
};

struct Peer {
  Peer(EventLoop& loop, std::string peer_name, Address peer_address)
      : name(std::move(peer_name)), address(std::move(peer_address)), reconnect_timer(loop) {}

  SharedBytes pop_message() {
    SharedBytes payload = std::move(queue.front().payload);
    queue.pop_front();
    queued_bytes -= payload->size();
    return payload;
  }

  void drop_expired_messages() {
    while (!queue.empty() && queue.front().expiry_time < Clock::now()) {
      pop_message();
    }
  }

  // A node connects only when it has no established connection, so the newest one is the most likely to work.
  void flush_queue() {
    while (!queue.empty() && !established.empty() && established.back()->get_queued_bytes() < kWriteWindowBytes) {
      established.back()->write_message(pop_message());
    }
  }

  std::string name;
  Address address;
  std::deque<QueuedMessage> queue;
  std::size_t queued_bytes = 0;
  std::vector<PeerConnection*> established;  // Opened by either end, oldest first.
  PeerConnection* connecting = nullptr;      // The outbound connection whose handshake is in progress.
  bool is_persistent = false;
  bool is_backing_off = false;
  Timer reconnect_timer;
  Duration reconnect_delay = kMinReconnectDelay;
  std::string last_error;  // Empty while a connection is established.
  // Of the failures since then.
  Clock::time_point first_failure_time;
  Clock::time_point last_failure_time;
};

}  // namespace

struct Transport::State : PeerConnection::Observer {
  EventLoop& loop;
  TransportOptions options;
  MessageHandler on_message;
  std::unordered_map<std::string, Peer> peers;
  std::unordered_map<PeerConnection*, std::shared_ptr<PeerConnection>> connections;
  std::string last_inbound_error;
  TlsContext client_tls_context = options.tls ? make_client_tls_context(*options.tls) : nullptr;
  Listener listener;

  State(EventLoop& event_loop, TransportOptions transport_options, MessageHandler handler)
      : loop(event_loop),
        options(std::move(transport_options)),
        on_message(std::move(handler)),
        listener(loop, options.addresses.at(options.node_name), options.tls,
                 [this] { return add_connection(std::nullopt); }) {}

  Peer& get_peer(const std::string& name) {
    return peers.try_emplace(name, loop, name, options.addresses.at(name)).first->second;
  }

  std::shared_ptr<PeerConnection> add_connection(const std::optional<std::string>& peer_name) {
    auto connection = std::make_shared<PeerConnection>(loop, options, *this, peer_name);
    connections.emplace(connection.get(), connection);
    return connection;
  }

  void connect_if_needed(Peer& peer) {
    if (!peer.established.empty()) {
      return;
    }
    peer.drop_expired_messages();
    if (peer.connecting == nullptr && !peer.is_backing_off && (peer.is_persistent || !peer.queue.empty())) {
      peer.connecting = add_connection(peer.name).get();
      peer.connecting->connect(peer.address, client_tls_context, options.connect_timeout);
    }
  }

  void schedule_reconnect(Peer& peer) {
    peer.is_backing_off = true;
    peer.reconnect_timer.start(peer.reconnect_delay, [this, &peer] {
      peer.is_backing_off = false;
      connect_if_needed(peer);
    });
    peer.reconnect_delay = std::min(2 * peer.reconnect_delay, options.max_reconnect_delay);
  }

  void handle_established(PeerConnection& connection) override {
    Peer& peer = get_peer(connection.get_peer_name());
    if (peer.connecting == &connection) {
      peer.connecting = nullptr;
    }
    if (!std::exchange(peer.last_error, {}).empty()) {
      spdlog::info("connected to {}", peer.name);
    }
    peer.established.push_back(&connection);
    peer.reconnect_delay = kMinReconnectDelay;
    peer.drop_expired_messages();
    peer.flush_queue();
  }

  void handle_message(PeerConnection& connection, std::string payload) override {
    on_message(connection.get_peer_name(), std::move(payload));
  }

  void handle_write_progress(PeerConnection& connection) override {
    get_peer(connection.get_peer_name()).flush_queue();
  }

  void handle_close(PeerConnection& connection, const std::string& reason) override {
    connections.erase(&connection);
    if (connection.get_peer_name().empty()) {
      if (std::exchange(last_inbound_error, reason) != reason) {
        spdlog::warn("the handshake of an inbound connection failed: {}", reason);
      }
      return;
    }
    Peer& peer = get_peer(connection.get_peer_name());
    if (peer.connecting == &connection) {
      peer.connecting = nullptr;
    }
    std::erase(peer.established, &connection);
    if (peer.established.empty()) {
      peer.last_failure_time = Clock::now();
      if (peer.last_error.empty()) {
        peer.first_failure_time = peer.last_failure_time;
      }
      if (std::exchange(peer.last_error, reason) != reason) {
        spdlog::info("no connection to {} at {}: {}", peer.name, format_address(peer.address), reason);
      }
      // A returning peer would otherwise start with the traffic of snapshots that are already decided.
      peer.queue.clear();
      peer.queued_bytes = 0;
      schedule_reconnect(peer);
    }
  }
};

Transport::Transport(EventLoop& loop, TransportOptions options, MessageHandler on_message)
    : state_(std::make_shared<State>(loop, std::move(options), std::move(on_message))) {}

Transport::~Transport() {
  for (const auto& [pointer, connection] : state_->connections) {
    connection->close();
  }
}

const std::string& Transport::get_node_name() const { return state_->options.node_name; }

void Transport::send_message(const std::string& peer_name, SharedBytes payload,
                             std::optional<std::int64_t> expiry_key) {
  const TransportOptions& options = state_->options;
  if (payload->size() > options.max_message_bytes) {
    spdlog::error("dropped a message of {} bytes to {}: max_message_bytes is {}", payload->size(), peer_name,
                  options.max_message_bytes);
    return;
  }
  if (peer_name == options.node_name) {
    state_->loop.post([weak_state = std::weak_ptr(state_), payload = std::move(payload)] {
      if (const auto state = weak_state.lock()) {
        state->on_message(state->options.node_name, *payload);
      }
    });
    return;
  }
  if (!options.addresses.contains(peer_name)) {  // Stored records can name a node that has since been removed.
    return;
  }
  Peer& peer = state_->get_peer(peer_name);
  peer.queued_bytes += payload->size();
  while (!peer.queue.empty() && peer.queued_bytes > options.max_queue_bytes) {
    peer.pop_message();
  }
  peer.queue.push_back(
      {.payload = std::move(payload), .expiry_time = Clock::now() + options.queue_timeout, .expiry_key = expiry_key});
  peer.flush_queue();
  state_->connect_if_needed(peer);
}

void Transport::drop_messages_up_to(std::int64_t last_key) {
  for (auto& [name, peer] : state_->peers) {
    std::erase_if(peer.queue, [&queued_bytes = peer.queued_bytes, last_key](const QueuedMessage& message) {
      const bool is_expired = message.expiry_key && *message.expiry_key <= last_key;
      queued_bytes -= is_expired ? message.payload->size() : 0;
      return is_expired;
    });
  }
}

std::vector<std::string> Transport::list_unreachable_peers(Duration timeout) const {
  std::vector<std::string> names;
  const Clock::time_point time = Clock::now();
  for (const auto& [name, peer] : state_->peers) {
    if (!peer.last_error.empty() && peer.last_failure_time - peer.first_failure_time >= timeout &&
        time - peer.last_failure_time < timeout) {
      names.push_back(name);
    }
  }
  std::ranges::sort(names);
  return names;
}

void Transport::add_peer(const std::string& peer_name, const Address& address) {
  state_->options.addresses.emplace(peer_name, address);
}

void Transport::release_peer(const std::string& peer_name) {
  if (const auto peer = state_->peers.find(peer_name); peer != state_->peers.end()) {
    peer->second.is_persistent = false;
  }
}

void Transport::connect_peer(const std::string& peer_name) {
  if (peer_name != state_->options.node_name && state_->options.addresses.contains(peer_name)) {
    Peer& peer = state_->get_peer(peer_name);
    peer.is_persistent = true;
    state_->connect_if_needed(peer);
  }
}

}  // namespace gridse::net
