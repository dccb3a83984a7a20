#pragma once

// TCP connections with optional TLS: the base of the HTTP server, the HTTP client and the message transport, and the
// only code that touches sockets. Internal to gridse::net.

#include <cstddef>
#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "net/address.h"
#include "net/event_loop.h"
#include "net/shared_bytes.h"
#include "net/tls_loader.h"

namespace gridse::net {

using TlsContext = std::shared_ptr<TlsLoader>;

// Throws InputError if a file is invalid.
TlsContext make_client_tls_context(const TlsFiles& files);

// A subclass implements one protocol by overriding the handle_ functions. It must be owned by a std::shared_ptr.
// Pending operations keep the object alive, so its owner calls close() before releasing it.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  explicit Connection(EventLoop& loop);
  virtual ~Connection();

  // Tries each IP address of `address` in turn, for up to `attempt_timeout`. A null `tls_context` selects plain TCP.
  void connect(const Address& address, const TlsContext& tls_context, Duration attempt_timeout);
  // Call it directly after connect. The server may then renegotiate TLS 1.2. Writes wait for its end, so reading must
  // not be paused.
  void allow_tls_renegotiation();
  // Queues `parts`, ignoring null and empty ones. They are sent once the connection is open.
  void write(std::initializer_list<SharedBytes> parts);
  // Discards the queue. No handle_ function is called afterwards.
  void close();
  // Closes the connection and calls handle_close(reason), unless it is closed already.
  void abort(const std::string& reason);

  [[nodiscard]] bool is_closed() const;
  [[nodiscard]] std::size_t get_queued_bytes() const;

 protected:
  // Calls abort(reason) after `timeout`. Replaces the previous timeout.
  void set_timeout(Duration timeout, std::string reason);
  // The same, but the time restarts whenever the peer has accepted some of the data in the socket's buffer.
  void set_send_timeout(Duration timeout, std::string reason);
  void cancel_timeout();
  // Call it before the connection opens. Aborts it if the peer's kernel does not acknowledge data, or a keep-alive
  // probe, within `timeout`.
  void set_acknowledgement_timeout(Duration timeout);
  void set_reading_paused(bool is_paused);
  // Call it in handle_data. Continues on that I/O thread of the loop, or on the loop's own thread, unless a write is
  // pending.
  void move_to_thread(std::optional<std::size_t> io_thread_index);
  // Sends the end of the stream. Reading continues.
  void shut_down_sending();

 private:
  friend class Listener;
  struct Socket;

  // Called after the TCP and TLS handshakes.
  virtual void handle_open() {}
  virtual void handle_data(std::string_view data) = 0;
  // Called each time that get_queued_bytes() has decreased.
  virtual void handle_write_progress() {}
  // Called before handle_close if the peer ended the stream in an orderly way.
  virtual void handle_end_of_stream() {}
  virtual void handle_close(const std::string& reason) = 0;

  void poll_send_buffer(Duration timeout, std::string reason, int idle_poll_count, int previous_byte_count);

  std::unique_ptr<Socket> socket_;
  Timer timeout_timer_;
};

// If the authority of a listener with mutual TLS changes, it closes the connections that it accepted before, so that
// every peer authenticates again.
class Listener {
 public:
  // Returns the object that serves an accepted socket, or null to refuse it.
  using ConnectionFactory = std::function<std::shared_ptr<Connection>()>;

  // The accepted sockets are read, written and encrypted on `io_thread_count` threads, or on the loop's if that is 0.
  // Throws InputError if the address is unavailable or a TLS file is invalid.
  Listener(EventLoop& loop, const Address& address, const std::optional<TlsFiles>& tls, ConnectionFactory factory,
           std::size_t io_thread_count = 0);
  ~Listener();
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  [[nodiscard]] std::uint16_t get_port() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace gridse::net
