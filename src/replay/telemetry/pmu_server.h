#pragma once

// A C37.118 device, on the transport that a source's options describe. It sends 50 frames per second; those between
// snapshots repeat the last values.

#include <list>
#include <set>

#include "net/callback_connection.h"
#include "net/udp_socket.h"
#include "telemetry/c37118/data.h"
#include "telemetry/c37118/options.h"

namespace gridse::replay {

class PmuServer {
 public:
  // `initial_body` is repeated until the first snapshot. Throws InputError if the address is unavailable.
  PmuServer(net::EventLoop& loop, telemetry::c37118::ClientOptions options,
            telemetry::c37118::Configuration configuration, std::string initial_body, telemetry::Milliseconds period);
  ~PmuServer();

  void send_snapshot(std::int64_t snapshot_id, std::string body);
  // Whether any client receives its data frames.
  [[nodiscard]] bool is_streaming() const;

 private:
  struct TcpClient {
    std::shared_ptr<net::CallbackConnection> connection;
    telemetry::c37118::FrameSplitter splitter;
    bool is_started = false;
  };

  std::shared_ptr<net::Connection> accept_client();
  // Returns the replies to the complete commands in `splitter`.
  std::string execute_commands(telemetry::c37118::FrameSplitter& splitter, bool& is_started) const;
  void handle_datagram(std::string_view datagram, const net::Address& sender);
  void schedule_frame();
  void send_data(std::int64_t time_ms);
  void send_to_listeners(std::string_view frame);
  [[nodiscard]] std::string encode_frame(telemetry::c37118::FrameType type, std::int64_t time_ms,
                                         std::string body) const;

  net::EventLoop& loop_;
  telemetry::c37118::ClientOptions options_;
  telemetry::Milliseconds period_;
  std::string configuration_body_;
  std::string data_body_;
  net::Timer timer_;
  std::list<TcpClient> tcp_clients_;
  std::set<net::Address> udp_clients_;  // those that have sent the start command
  std::optional<net::Listener> listener_;
  std::optional<net::UdpSocket> command_socket_;
  std::list<net::UdpSocket> data_sockets_;  // one per ClientOptions::listen_addresses
};

}  // namespace gridse::replay
