#include "telemetry/c37118/client.h"

#include <algorithm>
#include <boost/asio/ip/address.hpp>

#include "common/input_error.h"
#include "net/callback_connection.h"
#include "net/name_lookup.h"
#include "net/udp_socket.h"
#include "telemetry/c37118/session.h"
#include "telemetry/reconnect_backoff.h"

namespace gridse::telemetry::c37118 {
namespace {

// One form for all notations of an IP address. A socket that listens on IPv6 reports an IPv4 sender as mapped.
boost::asio::ip::address_v6::bytes_type convert_ip_address(const std::string& host) {
  namespace ip = boost::asio::ip;
  const ip::address address = ip::make_address(host);
  return (address.is_v4() ? ip::make_address_v6(ip::v4_mapped, address.to_v4()) : address.to_v6()).to_bytes();
}

class Client final : public Source {
 public:
  Client(net::EventLoop& loop, ClientOptions options, std::size_t gateway_index, Milliseconds period,
         SourceStatus& status, MessageHandler on_message)
      : loop_(loop),
        options_(std::move(options)),
        gateway_index_(gateway_index),
        period_(period),
        status_(status),
        on_message_(std::move(on_message)),
        timer_(loop) {
    start_session();
  }

  ~Client() override { close_sockets(); }

 private:
  void start_session() {
    try {
      open_sockets();
    } catch (const InputError& error) {
      schedule_reconnect(error.what());
      return;
    }
    session_.emplace(options_, period_, status_, std::bind_front(&Client::send_command, this), on_message_,
                     session_ ? session_->get_stop_backoff() : StopBackoff());
    schedule_tick();
  }

  void open_sockets() {
    const auto on_datagram = [this](std::string_view datagram, const net::Address& /*sender*/) {
      FrameSplitter splitter;
      handle_bytes(splitter, datagram, /*is_end_of_input=*/true);
    };
    const auto filter_datagram = [this, on_datagram](std::string_view datagram, const net::Address& sender) {
      if (std::ranges::count(senders_, convert_ip_address(sender.host), convert_ip_address) > 0) {
        on_datagram(datagram, sender);
      } else {
        status_.record_error("datagrams_of_other_senders", fmt::format("a datagram came from {}, but senders are {}",
                                                                       sender.host, fmt::join(senders_, ", ")));
      }
    };
    if (const auto& addresses = options_.listen_addresses; !addresses.empty()) {
      data_socket_.emplace(loop_, net::UdpSocket::Mode::kListen, addresses[gateway_index_ % addresses.size()],
                           filter_datagram);
      if (options_.senders.empty()) resolve_senders();
    }
    if (!options_.address) return;
    if (options_.uses_udp) {
      command_socket_.emplace(loop_, net::UdpSocket::Mode::kConnect, *options_.address, on_datagram);
      return;
    }
    const auto on_data = [this, splitter = FrameSplitter()](std::string_view data) mutable {
      handle_bytes(splitter, data, /*is_end_of_input=*/false);
    };
    connection_ = std::make_shared<net::CallbackConnection>(
        loop_, net::CallbackConnection::Callbacks{on_data, std::bind_front(&Client::schedule_reconnect, this)});
    connection_->connect(*options_.address, nullptr, options_.timeout);
  }

  // A failure keeps the previous addresses, and also fails the connection to the same name, which is then repeated.
  void resolve_senders() {
    sender_lookup_.emplace(loop_, options_.address.value().host, [this](auto error, const auto& addresses) {
      if (error) return;
      senders_.clear();
      for (const boost::asio::ip::address& address : addresses) senders_.push_back(address.to_string());
    });
  }

  void close_sockets() {
    // Over UDP, a device cannot notice that its client is gone. A stream to a listen address may have other receivers.
    if (command_socket_ && !data_socket_) send_command(Command::kStop);
    if (connection_) std::exchange(connection_, nullptr)->close();
    command_socket_.reset();
    data_socket_.reset();
  }

  void schedule_reconnect(const std::string& reason) {
    timer_.start(backoff_.take_delay(status_.is_connected()), [this] { start_session(); });
    status_.mark_disconnected(reason);
    close_sockets();
  }

  void schedule_tick() {
    timer_.start(Session::kTickInterval, [this] {
      schedule_tick();
      if (const std::optional<std::string> reason = session_->handle_tick()) {
        // Reopening an unsolicited stream would change nothing.
        options_.address ? schedule_reconnect(*reason) : status_.mark_disconnected(*reason);
      }
    });
  }

  void send_command(Command command) {
    std::string bytes = encode_command(options_.stream_id, command, get_wall_time_ms() / 1000);
    if (command_socket_) command_socket_->send_datagram(bytes, *options_.address);
    if (connection_) connection_->write({net::share_bytes(std::move(bytes))});
  }

  void handle_bytes(FrameSplitter& splitter, std::string_view bytes, bool is_end_of_input) {
    splitter.append_bytes(bytes);
    try {
      while (const std::optional<Frame> frame = splitter.take_frame(is_end_of_input)) session_->handle_frame(*frame);
    } catch (const InputError& error) {
      // A datagram's errors end with it.
      is_end_of_input ? status_.record_error("invalid_frames", error.what()) : schedule_reconnect(error.what());
    }
    status_.increment_counter("skipped_bytes", splitter.take_skipped_byte_count());
  }

  net::EventLoop& loop_;
  ClientOptions options_;
  std::size_t gateway_index_;
  Milliseconds period_;
  SourceStatus& status_;
  MessageHandler on_message_;

  net::Timer timer_;  // the next tick or the next connection attempt
  ReconnectBackoff backoff_;
  std::shared_ptr<net::CallbackConnection> connection_;
  std::optional<net::UdpSocket> command_socket_;
  std::optional<net::UdpSocket> data_socket_;
  std::optional<Session> session_;
  std::vector<std::string> senders_ = options_.senders;
  std::optional<net::NameLookup> sender_lookup_;
};

}  // namespace

std::unique_ptr<Source> make_source(net::EventLoop& loop, const ClientOptions& options, std::size_t gateway_index,
                                    Milliseconds period, SourceStatus& status, MessageHandler on_message) {
  return std::make_unique<Client>(loop, options, gateway_index, period, status, std::move(on_message));
}

}  // namespace gridse::telemetry::c37118
