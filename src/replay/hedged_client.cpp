#include "replay/hedged_client.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/idle_phase.h"

namespace gridse::replay {
namespace {

constexpr std::size_t kCopyCount = 2;
constexpr std::size_t kMaxInFlightPerGateway = 64;
// Each TLS handshake delays the exchanges with the other gateway by 3 ms, and a large snapshot is in flight for most of
// its period. So a step opens this many connections, and the next waits for a multiple of its duration.
constexpr std::size_t kConnectionsPerStep = 4;
constexpr int kStepPauseFactor = 4;
constexpr auto kRetryDelay = std::chrono::milliseconds(50);
constexpr const char* kProbeTarget = "/readyz";

// 404 is the answer for a snapshot that is not yet decided.
bool is_permanent_error(int status) { return status < 500 && status != 404 && status != 408 && status != 429; }

std::string_view remove_port(std::string_view url) { return url.substr(0, url.rfind(':')); }

std::int64_t read_unix_time_ms() { return std::chrono::system_clock::now().time_since_epoch() / protocol::Duration(1); }

}  // namespace

void HedgedClient::Call::report_result(CallStatus status, net::SharedBytes body) {
  if (callback) std::exchange(callback, nullptr)({status, std::move(body), error});
}

HedgedClient::HedgedClient(net::EventLoop& loop, const client::ClusterAccess& access, net::Duration attempt_timeout)
    : loop_(loop), authorization_("Bearer " + access.token), period_(access.period), attempt_timeout_(attempt_timeout) {
  const net::HttpClientOptions options{.tls = {.authority = access.certificate_authority},
                                       .max_idle_connections = kMaxInFlightPerGateway};
  for (const std::string& url : access.gateway_urls) {
    if (gateways_.size() < kCopyCount) {
      active_gateways_.push_back(gateways_.size());
    } else {
      spare_gateways_.push_back(gateways_.size());
    }
    gateways_.emplace_back(url, std::make_unique<net::HttpClient>(loop, url, options));
  }
}

void HedgedClient::open_connections(std::size_t request_count, net::Duration timeout,
                                    const std::function<void()>& on_finished) {
  connection_count_ = std::clamp<std::size_t>(request_count, 1, kMaxInFlightPerGateway);
  const auto pending_count = std::make_shared<std::size_t>(active_gateways_.size());
  for (const std::size_t gateway_index : active_gateways_) {
    fill_connection_pool(gateways_[gateway_index], connection_count_, timeout, [pending_count, on_finished](bool) {
      if (--*pending_count == 0) on_finished();
    });
  }
}

void HedgedClient::fill_connection_pool(Gateway& gateway, std::size_t connection_count, net::Duration timeout,
                                        const std::function<void(bool)>& on_finished) {
  const auto results = std::make_shared<std::vector<bool>>();
  for (std::size_t index = 0; index < connection_count; ++index) {
    gateway.client->send_request({.target = kProbeTarget}, timeout, [=](const net::HttpResult& result) {
      results->push_back(result.response.has_value());
      if (results->size() == connection_count) on_finished(std::ranges::count(*results, false) == 0);
    });
  }
}

void HedgedClient::schedule_reconnection(std::size_t gateway_index, net::Duration delay) {
  const std::int64_t time_ms = read_unix_time_ms() + (delay / protocol::Duration(1));
  loop_.post_after(delay + protocol::compute_idle_phase_delay(time_ms, period_, protocol::WorkLength::kShort),
                   [this, gateway_index] { reopen_connections(gateway_index); });
}

void HedgedClient::reopen_connections(std::size_t gateway_index) {
  Gateway& gateway = gateways_[gateway_index];
  const std::size_t count = std::min(gateway.reopened_count.value() + kConnectionsPerStep, connection_count_);
  const auto start_time = std::chrono::steady_clock::now();
  fill_connection_pool(gateway, count, attempt_timeout_, [=, this, &gateway](bool is_open) {
    if (!is_open) {
      gateway.reopened_count = kConnectionsPerStep;
      schedule_reconnection(gateway_index, kRetryDelay);
    } else if (count < connection_count_) {
      gateway.reopened_count = count;
      schedule_reconnection(gateway_index, kStepPauseFactor * (std::chrono::steady_clock::now() - start_time));
    } else {
      gateway.reopened_count.reset();
    }
    send_queued_attempts(gateway_index);
  });
}

void HedgedClient::send_request(net::HttpRequest request, net::Duration timeout, Callback callback) {
  request.headers.emplace_back("Authorization", authorization_);
  const auto call =
      std::make_shared<Call>(Call{std::move(request), std::chrono::steady_clock::now() + timeout, std::move(callback)});
  loop_.post_after(timeout, [call] { call->report_result(CallStatus::kTimedOut); });
  const std::size_t first_copy = call_count_++ % active_gateways_.size();
  enqueue_attempt({call, first_copy});
  if (active_gateways_.size() == kCopyCount) loop_.post([=, this] { enqueue_attempt({call, 1 - first_copy}); });
}

void HedgedClient::enqueue_attempt(const Attempt& attempt) {
  const std::size_t gateway_index = active_gateways_[attempt.copy];
  gateways_[gateway_index].queue.push_back(attempt);
  send_queued_attempts(gateway_index);
}

void HedgedClient::send_queued_attempts(std::size_t gateway_index) {
  Gateway& gateway = gateways_[gateway_index];
  const std::size_t limit = gateway.reopened_count.value_or(kMaxInFlightPerGateway);
  for (; !gateway.queue.empty() && gateway.in_flight_count < limit; gateway.queue.pop_front()) {
    const Attempt& attempt = gateway.queue.front();
    if (std::chrono::steady_clock::now() >= attempt.call->deadline) continue;
    ++gateway.in_flight_count;
    gateway.client->send_request(attempt.call->request, attempt_timeout_,
                                 [this, attempt, gateway_index](const net::HttpResult& result) {
                                   --gateways_[gateway_index].in_flight_count;
                                   send_queued_attempts(gateway_index);
                                   handle_result(attempt, gateway_index, result);
                                 });
  }
}

void HedgedClient::handle_result(const Attempt& attempt, std::size_t gateway_index, const net::HttpResult& result) {
  Call& call = *attempt.call;
  const std::optional<net::HttpResponse>& response = result.response;
  if (!response && !std::exchange(gateways_[gateway_index].reopened_count, kConnectionsPerStep)) {
    schedule_reconnection(gateway_index, kRetryDelay);
  }
  if (response && response->status / 100 == 2) {
    call.report_result(CallStatus::kSucceeded, response->body);
    return;
  }
  const std::string& url = gateways_[gateway_index].url;
  call.error = response ? fmt::format("{}: HTTP {}: {:.500}", url, response->status, *response->body)
                        : fmt::format("{}: {}", url, result.error);
  if (response && is_permanent_error(response->status)) {
    if (++call.refusal_count == active_gateways_.size()) call.report_result(CallStatus::kRefused);
    return;
  }
  if (!response || response->status >= 500) replace_gateway(gateway_index);
  loop_.post_after(kRetryDelay, [this, attempt] {
    if (attempt.call->callback) enqueue_attempt(attempt);
  });
}

void HedgedClient::replace_gateway(std::size_t gateway_index) {
  const auto active = std::ranges::find(active_gateways_, gateway_index);
  if (active == active_gateways_.end()) return;
  spare_gateways_.push_back(gateway_index);
  const std::size_t other_index =
      gateway_index == active_gateways_.front() ? active_gateways_.back() : active_gateways_.front();
  const auto spare = std::ranges::min_element(spare_gateways_, {}, [&](std::size_t index) {
    return remove_port(gateways_[index].url) == remove_port(gateways_[other_index].url);
  });
  *active = *spare;
  spare_gateways_.erase(spare);
}

}  // namespace gridse::replay
