#pragma once

// One HTTP request from a client to a gateway's api::Service. The client's callbacks run as events of their own.

#include <functional>
#include <memory>

#include "net/http_server.h"
#include "simulation/context.h"

namespace gridse::simulation {

inline constexpr int kUnavailableStatus = 503;

class HttpConnection final : public net::HttpResponder {
 public:
  // Receives the response, or each part of a stream.
  using DataHandler = std::function<void(int status, const std::string& data)>;

  // The gateway owns the connection, so the result expires when the gateway ends it or dies.
  static std::weak_ptr<HttpConnection> open_connection(Context& context, const std::string& gateway,
                                                       net::HttpRequest request, DataHandler on_data);

  HttpConnection(Context& context, protocol::SimulatedNode& gateway, DataHandler on_data)
      : context_(context), gateway_(gateway), on_data_(std::move(on_data)) {}

  // Called by the client. Data that is in transit still arrives.
  void close_connection();

  void send_response(net::HttpResponse response) override;
  void start_stream(int status, net::HttpHeaders headers, Callback on_close) override;
  bool write_stream(net::SharedBytes data) override;
  [[nodiscard]] std::size_t get_queued_bytes() const override { return 0; }
  void set_drain_handler(Callback on_drain) override { on_drain_ = std::move(on_drain); }

 private:
  Context& context_;
  protocol::SimulatedNode& gateway_;
  DataHandler on_data_;
  Duration delay_ = context_.random.draw_duration(context_.scenario.latency);
  int status_ = 0;
  bool is_closed_ = false;
  Callback on_close_;
  Callback on_drain_;
};

// Sends a GET request, or a POST request if `body` is given. Calls `on_response` exactly once, with kUnavailableStatus
// if the gateway does not answer in time. Any status other than that and `expected_statuses` is a violation.
void send_request(Context& context, const std::string& gateway, const std::string& target,
                  const std::optional<std::string>& body, std::set<int> expected_statuses,
                  HttpConnection::DataHandler on_response);

}  // namespace gridse::simulation
