#include "replay/telemetry/pmu_server.h"

#include "telemetry/c37118/bytes.h"

namespace gridse::replay {
namespace {

namespace c37118 = telemetry::c37118;
using c37118::Command;
using c37118::FrameType;

constexpr std::int64_t kMillisecondsPerSecond = 1000;
constexpr std::int64_t kFrameIntervalMs = 20;
constexpr std::uint32_t kTimeBase = 1'000'000;
// A client that is this far behind loses frames.
constexpr std::size_t kQueueByteLimit = 1'000'000;

}  // namespace

PmuServer::PmuServer(net::EventLoop& loop, c37118::ClientOptions options, c37118::Configuration configuration,
                     std::string initial_body, telemetry::Milliseconds period)
    : loop_(loop), options_(std::move(options)), period_(period), data_body_(std::move(initial_body)), timer_(loop) {
  configuration.time_base = kTimeBase;
  configuration.data_rate = kMillisecondsPerSecond / kFrameIntervalMs;
  configuration_body_ = c37118::encode_configuration(configuration);
  if (options_.address && options_.uses_udp) {
    command_socket_.emplace(loop, net::UdpSocket::Mode::kListen, *options_.address,
                            std::bind_front(&PmuServer::handle_datagram, this));
  } else if (options_.address) {
    listener_.emplace(loop, *options_.address, std::nullopt, [this] { return accept_client(); });
  }
  for (const net::Address& address : options_.listen_addresses) {
    data_sockets_.emplace_back(loop, net::UdpSocket::Mode::kConnect, address,
                               [](std::string_view, const net::Address&) {});
  }
  schedule_frame();
}

PmuServer::~PmuServer() {
  for (const TcpClient& client : tcp_clients_) client.connection->close();
}

void PmuServer::send_snapshot(std::int64_t snapshot_id, std::string body) {
  data_body_ = std::move(body);
  send_data(snapshot_id);
}

bool PmuServer::is_streaming() const {
  return !options_.address || !udp_clients_.empty() || std::ranges::any_of(tcp_clients_, &TcpClient::is_started);
}

std::shared_ptr<net::Connection> PmuServer::accept_client() {
  const auto client = tcp_clients_.emplace(tcp_clients_.end());
  const auto on_data = [this, client](std::string_view data) {
    client->splitter.append_bytes(data);
    client->connection->write({net::share_bytes(execute_commands(client->splitter, client->is_started))});
  };
  const auto on_close = [this, client](const std::string& /*reason*/) { tcp_clients_.erase(client); };
  client->connection =
      std::make_shared<net::CallbackConnection>(loop_, net::CallbackConnection::Callbacks{on_data, on_close});
  return client->connection;
}

std::string PmuServer::execute_commands(c37118::FrameSplitter& splitter, bool& is_started) const {
  std::string replies;
  while (const std::optional<c37118::Frame> frame = splitter.take_frame(/*is_end_of_input=*/false)) {
    if (frame->type != FrameType::kCommand || frame->stream_id != options_.stream_id ||
        frame->body.size() < sizeof(Command))
      continue;
    const auto command = c37118::ByteReader(frame->body).read_number<Command>();
    if (command == Command::kStart || command == Command::kStop) is_started = command == Command::kStart;
    if (command == Command::kSendConfiguration2) {
      replies += encode_frame(FrameType::kConfiguration2, telemetry::get_wall_time_ms(), configuration_body_);
    }
  }
  return replies;
}

void PmuServer::handle_datagram(std::string_view datagram, const net::Address& sender) {
  c37118::FrameSplitter splitter;
  splitter.append_bytes(datagram);
  bool is_started = udp_clients_.erase(sender) > 0;
  if (const std::string replies = execute_commands(splitter, is_started); !replies.empty())
    command_socket_->send_datagram(replies, sender);
  if (is_started) udp_clients_.insert(sender);
}

void PmuServer::schedule_frame() {
  const std::int64_t now_ms = telemetry::get_wall_time_ms();
  const std::int64_t time_ms = (now_ms / kFrameIntervalMs + 1) * kFrameIntervalMs;
  timer_.start(telemetry::Milliseconds(time_ms - now_ms), [this, time_ms] {
    if (!options_.address && time_ms % kMillisecondsPerSecond == 0) {
      send_to_listeners(encode_frame(FrameType::kConfiguration2, time_ms, configuration_body_));
    }
    if (time_ms % period_.count() != 0) send_data(time_ms);
    schedule_frame();
  });
}

void PmuServer::send_data(std::int64_t time_ms) {
  if (!is_streaming()) return;
  const net::SharedBytes frame = net::share_bytes(encode_frame(FrameType::kData, time_ms, data_body_));
  if (!data_sockets_.empty()) {
    send_to_listeners(*frame);
    return;
  }
  for (const net::Address& address : udp_clients_) command_socket_->send_datagram(*frame, address);
  for (const TcpClient& client : tcp_clients_) {
    if (client.is_started && client.connection->get_queued_bytes() < kQueueByteLimit) client.connection->write({frame});
  }
}

void PmuServer::send_to_listeners(std::string_view frame) {
  for (auto address = options_.listen_addresses.begin(); net::UdpSocket & socket : data_sockets_)
    socket.send_datagram(frame, *address++);
}

std::string PmuServer::encode_frame(FrameType type, std::int64_t time_ms, std::string body) const {
  return c37118::encode_frame(
      {.type = type,
       .version = c37118::kVersion2011,
       .stream_id = options_.stream_id,
       .second = static_cast<std::uint32_t>(time_ms / kMillisecondsPerSecond),
       .fraction = static_cast<std::uint32_t>(time_ms % kMillisecondsPerSecond * kTimeBase / kMillisecondsPerSecond),
       .body = std::move(body)});
}

}  // namespace gridse::replay
