#include "telemetry/outstation/client.h"

#include "common/input_error.h"
#include "net/callback_connection.h"
#include "telemetry/reconnect_backoff.h"

namespace gridse::telemetry::outstation {
namespace {

// Per gateway index. It keeps two gateways from connecting at once, and the outstations together at the first.
constexpr Milliseconds kStaggerDelay{250};

class Client final : public Source {
 public:
  Client(net::EventLoop& loop, ClientOptions options, GatewayPosition gateway, MasterTiming timing,
         SourceStatus& status, ClientHandlers handlers)
      : loop_(loop),
        options_(std::move(options)),
        gateway_(gateway),
        timing_(timing),
        status_(status),
        handlers_(std::move(handlers)),
        tls_context_(options_.tls ? net::make_client_tls_context(*options_.tls) : nullptr),
        timer_(loop) {}

  ~Client() override {
    if (connection_) connection_->close();
  }

  // Both may be called from a handler of the master, so they act later.
  void set_link_permitted(bool is_permitted) override {
    // A peer has begun an attempt.
    if (std::exchange(is_permitted_, is_permitted) && !is_permitted && yield_count_ > 0) --yield_count_;
    connection_ ? schedule_tick(Milliseconds(0)) : schedule_connect();
  }

  void request_poll(std::int64_t time_ms) override {
    if (!master_) return;
    master_->request_poll(time_ms);
    schedule_tick(Milliseconds(0));
  }

 private:
  using Clock = std::chrono::steady_clock;

  void schedule_connect() {
    timer_.cancel();
    const std::size_t position = yield_count_ > 0 ? gateway_.count : gateway_.index;
    const Milliseconds stagger = kStaggerDelay * (options_.has_concurrent_masters ? 0 : position);
    if (is_permitted_)
      timer_.start(std::max<net::Duration>(retry_time_ - Clock::now(), stagger), [this] { connect(); });
  }

  void connect() {
    const auto on_data = [this](std::string_view data) { run_master(data); };
    connection_ = std::make_shared<net::CallbackConnection>(
        loop_, net::CallbackConnection::Callbacks{on_data, std::bind_front(&Client::disconnect, this)});
    connection_->connect(options_.addresses[gateway_.index % options_.addresses.size()], tls_context_,
                         options_.timeout);
    // IEC 62351-3 has an outstation renew the keys of TLS 1.2 at intervals.
    connection_->allow_tls_renegotiation();
    master_.emplace(
        options_, gateway_.index, timing_, status_, handlers_.master,
        [this](std::string bytes) { connection_->write({net::share_bytes(std::move(bytes))}); },
        handlers_.get_time_ms());
    status_.mark_connecting();
    schedule_tick(Milliseconds(0));
    handlers_.on_link_change();
  }

  void disconnect(const std::string& reason) {
    retry_time_ = Clock::now() + backoff_.take_delay(status_.is_delivering());
    yield_count_ = status_.is_delivering() || !is_permitted_ ? 0 : gateway_.count - 1;
    status_.mark_disconnected(reason);
    std::exchange(connection_, nullptr)->close();
    master_.reset();
    schedule_connect();
    handlers_.on_link_change();
  }

  void schedule_tick(Milliseconds delay) {
    is_tick_due_ = delay.count() == 0;
    timer_.start(delay, [this] {
      is_tick_due_ = false;
      is_permitted_ ? run_master({}) : disconnect("the outstation is left to another gateway");
    });
  }

  void run_master(std::string_view bytes) {
    const bool was_connected = status_.is_connected();
    try {
      const std::int64_t time_ms = handlers_.get_time_ms();
      const std::int64_t next_time_ms =
          bytes.empty() ? master_->handle_tick(time_ms) : master_->handle_bytes(bytes, time_ms);
      if (!is_tick_due_) schedule_tick(Milliseconds(std::max<std::int64_t>(next_time_ms - handlers_.get_time_ms(), 0)));
    } catch (const InputError& error) {
      disconnect(error.what());
      return;
    }
    if (status_.is_connected() != was_connected) handlers_.on_link_change();
  }

  net::EventLoop& loop_;
  ClientOptions options_;
  GatewayPosition gateway_;
  MasterTiming timing_;
  SourceStatus& status_;
  ClientHandlers handlers_;
  net::TlsContext tls_context_;

  net::Timer timer_;  // the next tick or the next connection attempt
  bool is_tick_due_ = false;
  bool is_permitted_ = false;
  // After a timeout or a failed attempt, this gateway has the longest stagger until each peer has tried its own path.
  std::size_t yield_count_ = 0;
  ReconnectBackoff backoff_;
  Clock::time_point retry_time_;
  std::shared_ptr<net::CallbackConnection> connection_;
  std::optional<Master> master_;
};

}  // namespace

std::unique_ptr<Source> make_source(net::EventLoop& loop, const ClientOptions& options, GatewayPosition gateway,
                                    MasterTiming timing, SourceStatus& status, ClientHandlers handlers) {
  return std::make_unique<Client>(loop, options, gateway, timing, status, std::move(handlers));
}

}  // namespace gridse::telemetry::outstation
