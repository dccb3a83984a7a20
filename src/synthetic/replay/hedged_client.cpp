#include "synthetic/replay/hedged_client.h"

#include <fmt/format.h>

#include <algorithm>

namespace gridse::synthetic {
namespace {

constexpr std::size_t kCopyCount = 2;
// After a failure the connections are reopened gradually, because 64 TLS handshakes at once would delay the requests to
// the other gateway by 200 ms.
constexpr double kInFlightLimitAfterFailure = 8;
constexpr double kInFlightLimitIncrement = 1.0 / 64;
constexpr auto kRetryDelay = std::chrono::milliseconds(50);

// 404 is the answer for a snapshot that is not yet decided.
bool is_permanent_error(int status) { return status < 500 && status != 404 && status != 408 && status != 429; }

}  // namespace

void HedgedClient::Call::report_result(CallStatus status, net::SharedBytes body) {
  if (callback) std::exchange(callback, nullptr)({status, std::move(body), error});
}

HedgedClient::HedgedClient(net::EventLoop& loop, const client::ClusterAccess& access, net::Duration attempt_timeout)
    : loop_(loop), authorization_("Bearer " + access.token), attempt_timeout_(attempt_timeout) {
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
  const std::size_t connection_count = std::clamp<std::size_t>(request_count, 1, kMaxInFlightPerGateway);
  const auto pending_count = std::make_shared<std::size_t>(active_gateways_.size() * connection_count);
  for (const std::size_t gateway_index : active_gateways_) {
    net::HttpClient& client = *gateways_[gateway_index].client;
    for (std::size_t index = 0; index < connection_count; ++index) {
      client.send_request({.target = "/readyz"}, timeout, [pending_count, on_finished](const net::HttpResult&) {
        if (--*pending_count == 0) on_finished();
      });
    }
  }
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
  for (; !gateway.queue.empty() && gateway.in_flight_count < static_cast<std::size_t>(gateway.in_flight_limit);
       gateway.queue.pop_front()) {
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
  double& limit = gateways_[gateway_index].in_flight_limit;
  limit =
      response ? std::min<double>(limit + kInFlightLimitIncrement, kMaxInFlightPerGateway) : kInFlightLimitAfterFailure;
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
  *active = spare_gateways_.front();
  spare_gateways_.pop_front();
}

}  // namespace gridse::synthetic
