#include "net/connection.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <ranges>
#include <vector>

#include "common/input_error.h"
#include "net/name_lookup.h"
#include "net/tls_stream.h"

namespace gridse::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

using ReadBuffer = std::array<char, TlsStream::kReadOffset + (std::size_t{64} << 10)>;
constexpr std::size_t kMaxBuffersPerWrite = 64;
// The granularity of write progress, and of the turns that the connections of one thread take.
constexpr std::size_t kMaxBytesPerWrite = std::size_t{256} << 10;
constexpr int kPollsPerSendTimeout = 30;
constexpr int kIdleSecondsBeforeProbe = 10;
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kAuthorityPollInterval = std::chrono::seconds(1);
// Limits the handshakes after a change of the authority to a small fraction of one core.
constexpr Duration kReauthenticationInterval = std::chrono::milliseconds(50);

// Debian's /etc/hosts maps a machine's own name to 127.0.1.1, which says nothing about the address that others use.
tcp::endpoint resolve_listen_endpoint(EventLoop& loop, const Address& address) {
  const tcp::endpoint endpoint =
      tcp::resolver(loop.get_context()).resolve(address.host, std::to_string(address.port)).begin()->endpoint();
  const bool is_own_name = !is_ip_address(address.host) && endpoint.address().to_string() == "127.0.1.1";
  return is_own_name ? tcp::endpoint(tcp::v4(), address.port) : endpoint;
}

}  // namespace

TlsContext make_client_tls_context(const TlsFiles& files) {
  return std::make_shared<TlsLoader>(files, TlsSide::kClient);
}

// Once the connection is accepted, only the thread of `io_context` uses `tcp_socket`, `tls_stream` and the buffers of a
// pending operation. All other state belongs to the loop's thread.
struct Connection::Socket {
  Connection& connection;
  asio::io_context& loop_context;
  asio::io_context* io_context = &loop_context;
  tcp::socket tcp_socket;
  EventLoop& event_loop;
  std::optional<NameLookup> name_lookup;
  Timer attempt_timer;
  std::optional<Duration> acknowledgement_timeout;
  std::optional<TlsStream> tls_stream;
  std::unique_ptr<ReadBuffer> read_buffer = std::make_unique_for_overwrite<ReadBuffer>();
  std::deque<SharedBytes> write_queue;
  std::size_t front_offset = 0;  // The number of bytes of write_queue.front() that are already sent.
  std::size_t queued_bytes = 0;
  bool is_open = false;
  bool is_closed = false;
  bool is_reading = false;
  bool is_reading_paused = false;
  bool is_writing = false;

  Socket(Connection& owner, EventLoop& loop)
      : connection(owner),
        loop_context(loop.get_context()),
        tcp_socket(loop_context),
        event_loop(loop),
        attempt_timer(loop) {}

  // Returns a completion handler that keeps the connection alive, aborts it on an error, and else calls `on_success`.
  template <typename... Results>
  std::function<void(error_code, Results...)> make_completion(auto on_success) {
    return [owner = connection.shared_from_this(), on_success](error_code error, const Results&... results) {
      if (error == asio::error::eof && !owner->is_closed()) {
        owner->handle_end_of_stream();
      }
      if (error) {
        owner->abort(error.message());
      } else if (!owner->is_closed()) {
        on_success(results...);
      }
    };
  }

  // Calls start(handler) on the thread of `io_context`; the handler calls `completion` on the loop's thread.
  // `completion` is only ever moved, so that an I/O thread cannot hold the last reference to the connection.
  void start_operation(auto start, auto completion) {
    if (io_context == &loop_context) {
      start(std::move(completion));
      return;
    }
    decltype(completion) handler = [&loop = loop_context, completion = std::move(completion)](auto... results) mutable {
      asio::post(loop, std::bind_front(std::exchange(completion, nullptr), results...));
    };
    asio::post(*io_context,
               [start = std::move(start), handler = std::move(handler)]() mutable { start(std::move(handler)); });
  }

  void run_synchronous_operation(void (*operation)(tcp::socket&)) {
    start_operation(
        [this, operation](const auto& handler) {
          operation(tcp_socket);
          handler({});
        },
        make_completion([] {}));
  }

  void set_option(int level, int name, int value) {
    setsockopt(tcp_socket.native_handle(), level, name, &value, sizeof(value));
  }

  void enable_tls(const TlsContext& context) {
    tls_stream.emplace(tcp_socket, context->load_files().context->native_handle(), *read_buffer);
  }

  void connect_next_endpoint(std::deque<tcp::endpoint> endpoints, Duration timeout) {
    const tcp::endpoint endpoint = endpoints.front();
    endpoints.pop_front();
    tcp_socket = tcp::socket(tcp_socket.get_executor());
    if (error_code error; tcp_socket.open(endpoint.protocol(), error)) {
      connection.abort(error.message());
      return;
    }
    // Without it, the ephemeral port of this socket could keep a restarting node from listening on its own port.
    set_option(SOL_SOCKET, SO_REUSEADDR, 1);
    attempt_timer.start(timeout, [this] { tcp_socket.cancel(); });
    const auto complete = make_completion([this] { start_handshake(TlsSide::kClient); });
    tcp_socket.async_connect(endpoint, [this, endpoints = std::move(endpoints), timeout, complete](error_code error) {
      attempt_timer.cancel();
      if (error && !is_closed && !endpoints.empty()) {
        connect_next_endpoint(endpoints, timeout);
      } else {
        complete(error == asio::error::operation_aborted ? asio::error::timed_out : error);
      }
    });
  }

  void start_handshake(TlsSide side) {
    set_option(IPPROTO_TCP, TCP_NODELAY, 1);
    if (acknowledgement_timeout) {
      set_option(IPPROTO_TCP, TCP_USER_TIMEOUT,
                 static_cast<int>(*acknowledgement_timeout / std::chrono::milliseconds(1)));
      set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
      set_option(IPPROTO_TCP, TCP_KEEPIDLE, kIdleSecondsBeforeProbe);
      set_option(IPPROTO_TCP, TCP_KEEPINTVL, 1);
    }
    auto complete = make_completion<std::size_t>([this](std::size_t /*byte_count*/) {
      is_open = true;
      connection.handle_open();
      start_write();
      start_read();
    });
    if (tls_stream) {
      start_operation([this, side](auto handler) { tls_stream->start_handshake(side, std::move(handler)); },
                      std::move(complete));
    } else {
      complete({}, 0);
    }
  }

  void start_read() {
    if (!is_open || is_reading || is_reading_paused) {
      return;
    }
    is_reading = true;
    auto complete = make_completion<std::size_t>([this](std::size_t byte_count) {
      connection.handle_data({read_buffer->data(), byte_count});
      is_reading = false;
      start_read();
    });
    const auto read = [this](auto handler) {
      if (tls_stream) {
        tls_stream->start_read(std::move(handler));
      } else {
        tcp_socket.async_read_some(asio::buffer(*read_buffer), std::move(handler));
      }
    };
    start_operation(read, std::move(complete));
  }

  // The writes of one callback are handed to an I/O thread together.
  void schedule_write() {
    if (io_context == &loop_context) {
      start_write();
    } else if (is_open && !std::exchange(is_writing, true)) {
      asio::post(loop_context, [this, owner = connection.shared_from_this()] {
        is_writing = false;
        start_write();
      });
    }
  }

  void start_write() {
    if (!is_open || is_writing || write_queue.empty()) {
      return;
    }
    is_writing = true;
    std::vector<asio::const_buffer> buffers;
    std::size_t byte_count = 0;
    for (const SharedBytes& part : write_queue | std::views::take(kMaxBuffersPerWrite)) {
      const asio::const_buffer unsent = asio::buffer(*part) + (buffers.empty() ? front_offset : 0);
      byte_count += buffers.emplace_back(asio::buffer(unsent, kMaxBytesPerWrite - byte_count)).size();
    }
    auto write = [this, buffers = std::move(buffers)](auto handler) {
      if (tls_stream) {
        tls_stream->start_write(buffers, std::move(handler));
      } else {
        tcp_socket.async_write_some(buffers, std::move(handler));
      }
    };
    start_operation(std::move(write),
                    make_completion<std::size_t>([this](std::size_t byte_count) { finish_write(byte_count); }));
  }

  void finish_write(std::size_t byte_count) {
    is_writing = false;
    queued_bytes -= byte_count;
    front_offset += byte_count;
    while (!write_queue.empty() && front_offset >= write_queue.front()->size()) {
      front_offset -= write_queue.front()->size();
      write_queue.pop_front();
    }
    connection.handle_write_progress();
    start_write();
  }
};

Connection::Connection(EventLoop& loop) : socket_(std::make_unique<Socket>(*this, loop)), timeout_timer_(loop) {}

Connection::~Connection() = default;

void Connection::allow_tls_renegotiation() {
  if (socket_->tls_stream) {
    socket_->tls_stream->allow_renegotiation();
  }
}

void Connection::connect(const Address& address, const TlsContext& tls_context, Duration attempt_timeout) {
  const bool is_numeric = is_ip_address(address.host);
  if (tls_context) {
    socket_->enable_tls(tls_context);
    const std::string name = get_tls_name(address.host);
    SSL_set1_host(socket_->tls_stream->get_session(), name.c_str());
    if (!is_numeric) {
      SSL_set_tlsext_host_name(socket_->tls_stream->get_session(), name.c_str());
    }
  }
  const auto connect_to = [this, attempt_timeout, port = address.port](const NameLookup::Addresses& addresses) {
    std::deque<tcp::endpoint> endpoints;
    for (const asio::ip::address& ip_address : addresses) {
      endpoints.emplace_back(ip_address, port);
    }
    socket_->connect_next_endpoint(std::move(endpoints), attempt_timeout);
  };
  if (is_numeric) {
    asio::post(socket_->loop_context,
               std::bind_front(socket_->make_completion<NameLookup::Addresses>(connect_to), error_code(),
                               NameLookup::Addresses{asio::ip::make_address(address.host)}));
  } else {
    // The completion is made only for the result, because the socket must not own a reference to its connection.
    socket_->name_lookup.emplace(socket_->event_loop, address.host,
                                 [this, connect_to](error_code error, const auto& addresses) {
                                   socket_->make_completion<NameLookup::Addresses>(connect_to)(error, addresses);
                                 });
  }
}

void Connection::write(std::initializer_list<SharedBytes> parts) {
  for (const SharedBytes& part : parts) {
    if (part && !part->empty() && !is_closed()) {
      socket_->write_queue.push_back(part);
      socket_->queued_bytes += part->size();
    }
  }
  socket_->schedule_write();
}

void Connection::close() {
  if (std::exchange(socket_->is_closed, true)) {
    return;
  }
  socket_->is_open = false;
  socket_->name_lookup.reset();
  socket_->attempt_timer.cancel();
  socket_->run_synchronous_operation([](tcp::socket& socket) { socket = tcp::socket(socket.get_executor()); });
  cancel_timeout();
}

void Connection::abort(const std::string& reason) {
  if (!is_closed()) {
    const auto self = shared_from_this();  // handle_close may release the owner's reference.
    close();
    self->handle_close(reason);
  }
}

bool Connection::is_closed() const { return socket_->is_closed; }

std::size_t Connection::get_queued_bytes() const { return socket_->queued_bytes; }

void Connection::set_timeout(Duration timeout, std::string reason) {
  timeout_timer_.start(timeout, [this, reason = std::move(reason)] { abort(reason); });
}

void Connection::set_send_timeout(Duration timeout, std::string reason) {
  poll_send_buffer(timeout, std::move(reason), 0, -1);
}

// A full socket becomes writable only after a third of its buffer has drained, so writes do not show slow progress.
void Connection::poll_send_buffer(Duration timeout, std::string reason, int idle_poll_count, int previous_byte_count) {
  timeout_timer_.start(timeout / kPollsPerSendTimeout, [=, this, reason = std::move(reason)] {
    if (is_closed()) {
      return;
    }
    int byte_count = 0;
    ioctl(socket_->tcp_socket.native_handle(), SIOCOUTQ, &byte_count);
    if (byte_count != previous_byte_count) {
      poll_send_buffer(timeout, reason, 0, byte_count);
    } else if (idle_poll_count + 1 < kPollsPerSendTimeout) {
      poll_send_buffer(timeout, reason, idle_poll_count + 1, byte_count);
    } else {
      abort(reason);
    }
  });
}

void Connection::cancel_timeout() { timeout_timer_.cancel(); }

void Connection::set_acknowledgement_timeout(Duration timeout) { socket_->acknowledgement_timeout = timeout; }

void Connection::set_reading_paused(bool is_paused) {
  socket_->is_reading_paused = is_paused;
  socket_->start_read();
}

void Connection::move_to_thread(std::optional<std::size_t> io_thread_index) {
  asio::io_context& context =
      io_thread_index ? socket_->event_loop.get_io_thread_context(*io_thread_index) : socket_->loop_context;
  if (socket_->io_context == &context || socket_->is_writing || is_closed()) {
    return;
  }
  const tcp protocol = socket_->tcp_socket.local_endpoint().protocol();
  socket_->tcp_socket = tcp::socket(context, protocol, socket_->tcp_socket.release());
  socket_->io_context = &context;
}

void Connection::shut_down_sending() {
  socket_->run_synchronous_operation([](tcp::socket& socket) { shutdown(socket.native_handle(), SHUT_WR); });
}

struct Listener::State : std::enable_shared_from_this<State> {
  tcp::acceptor acceptor;
  Timer retry_timer;
  TlsContext tls_context;
  ConnectionFactory make_connection;
  // Accepted sockets are assigned to them in turn.
  std::vector<asio::io_context*> io_contexts;
  Timer authority_timer;
  // The connections with a client certificate, oldest first, and the digest of the authority that applied to each.
  std::deque<std::pair<std::weak_ptr<Connection>, Digest>> authenticated_connections;

  explicit State(EventLoop& loop) : acceptor(loop.get_context()), retry_timer(loop), authority_timer(loop) {}

  void close_next_outdated_connection() {
    std::erase_if(authenticated_connections, [](const auto& entry) { return entry.first.expired(); });
    const bool is_outdated = !authenticated_connections.empty() &&
                             authenticated_connections.front().second != tls_context->load_files().authority_digest;
    authority_timer.start(is_outdated ? kReauthenticationInterval : kAuthorityPollInterval,
                          [this] { close_next_outdated_connection(); });
    if (is_outdated) {
      const std::shared_ptr<Connection> connection = authenticated_connections.front().first.lock();
      authenticated_connections.pop_front();
      connection->abort("the certificate authority changed");
    }
  }

  void accept_next() {
    std::ranges::rotate(io_contexts, io_contexts.begin() + 1);
    acceptor.async_accept(*io_contexts.front(), [weak_state = weak_from_this()](error_code error, tcp::socket socket) {
      if (const auto state = weak_state.lock()) {
        state->handle_accept(error, std::move(socket));
      }
    });
  }

  void handle_accept(error_code error, tcp::socket socket) {
    if (error) {  // For example, no file descriptor is free.
      retry_timer.start(kAcceptRetryDelay, [this] { accept_next(); });
      return;
    }
    asio::io_context* const io_context = io_contexts.front();
    accept_next();
    if (const auto connection = make_connection()) {
      connection->socket_->io_context = io_context;
      connection->socket_->tcp_socket = std::move(socket);
      if (tls_context) {
        if (tls_context->has_authority()) {
          authenticated_connections.emplace_back(connection, tls_context->load_files().authority_digest);
        }
        connection->socket_->enable_tls(tls_context);
      }
      connection->socket_->start_handshake(TlsSide::kServer);
    }
  }
};

Listener::Listener(EventLoop& loop, const Address& address, const std::optional<TlsFiles>& tls,
                   ConnectionFactory factory, std::size_t io_thread_count)
    : state_(std::make_shared<State>(loop)) {
  state_->make_connection = std::move(factory);
  for (std::size_t index = 0; index < io_thread_count; ++index) {
    state_->io_contexts.push_back(&loop.get_io_thread_context(index));
  }
  if (io_thread_count == 0) {
    state_->io_contexts = {&loop.get_context()};
  }
  if (tls) {
    state_->tls_context = std::make_shared<TlsLoader>(*tls, TlsSide::kServer);
    state_->close_next_outdated_connection();
  }
  try {
    state_->acceptor = tcp::acceptor(loop.get_context(), resolve_listen_endpoint(loop, address), /*reuse_addr=*/true);
  } catch (const boost::system::system_error& error) {
    throw InputError("cannot listen on {}: {}", format_address(address), error.code().message());
  }
  state_->accept_next();
}

Listener::~Listener() = default;

std::uint16_t Listener::get_port() const { return state_->acceptor.local_endpoint().port(); }

}  // namespace gridse::net
