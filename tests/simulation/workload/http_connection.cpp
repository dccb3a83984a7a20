#include "simulation/workload/http_connection.h"

namespace gridse::simulation {
namespace {

constexpr Duration kRequestTimeout{1500};

}  // namespace

std::weak_ptr<HttpConnection> HttpConnection::open_connection(Context& context, const std::string& gateway,
                                                              net::HttpRequest request, DataHandler on_data) {
  request.headers.emplace_back("Authorization", fmt::format("Bearer {}", kAccessToken));
  request.body = request.body ? request.body : net::share_bytes("");
  protocol::SimulatedNode& node = context.simulation.get_node(gateway);
  const auto connection = std::make_shared<HttpConnection>(context, node, std::move(on_data));
  node.set_timer(connection->delay_, [service = context.services.at(gateway), request = std::move(request),
                                      connection] { service->handle_request(request, connection); });
  return connection;
}

void HttpConnection::close_connection() {
  is_closed_ = true;
  if (on_close_) {
    gateway_.set_timer(delay_, std::exchange(on_close_, nullptr));
  }
}

void HttpConnection::send_response(net::HttpResponse response) {
  status_ = response.status;
  write_stream(response.body);
}

void HttpConnection::start_stream(int status, net::HttpHeaders /*headers*/, Callback on_close) {
  status_ = status;
  on_close_ = std::move(on_close);
  if (is_closed_) {
    close_connection();
  }
}

bool HttpConnection::write_stream(net::SharedBytes data) {
  if (is_closed_) {
    return false;
  }
  context_.simulation.schedule_event(delay_, [on_data = on_data_, status = status_, data] { on_data(status, *data); });
  if (on_drain_) {
    gateway_.set_timer(delay_, on_drain_);
  }
  return true;
}

void send_request(Context& context, const std::string& gateway, const std::string& target,
                  const std::optional<std::string>& body, std::set<int> expected_statuses,
                  HttpConnection::DataHandler on_response) {
  const auto handler = std::make_shared<HttpConnection::DataHandler>(
      [&log = context.log, gateway, target, expected_statuses = std::move(expected_statuses),
       on_response = std::move(on_response)](int status, const std::string& data) {
        if (log.traces_messages()) {
          log.add_line("{} -> client {} {} {:.200}", gateway, target, status, data);
        }
        check_property(status == kUnavailableStatus || expected_statuses.contains(status), kNoInternalError,
                       "{} answered {} with status {}: {}", gateway, target, status, data);
        on_response(status, data);
      });
  const auto finish_request = [handler](int status, const std::string& data) {
    if (const HttpConnection::DataHandler pending_handler = std::exchange(*handler, nullptr)) {
      pending_handler(status, data);
    }
  };
  context.simulation.schedule_event(kRequestTimeout, std::bind_front(finish_request, kUnavailableStatus, "timeout"));
  HttpConnection::open_connection(
      context, gateway,
      {.method = body ? "POST" : "GET", .target = target, .body = net::share_bytes(body.value_or(""))}, finish_request);
}

}  // namespace gridse::simulation
