#include "api/gateway.h"

#include <limits>

namespace gridse::api {
namespace {

class Gateway final : public protocol::Role {
 public:
  Gateway(net::EventLoop& loop, std::unique_ptr<Service> service, const net::HttpServerOptions& options)
      : service_(std::move(service)),
        server_(loop, complete_options(options), std::bind_front(&Service::handle_request, service_.get())) {}

  void start() override { service_->start(); }
  void handle_message(const std::string& sender, const protocol::Envelope& message) override {
    service_->handle_message(sender, message);
  }

 private:
  [[nodiscard]] net::HttpServerOptions complete_options(net::HttpServerOptions options) const {
    options.check_headers = std::bind_front(&Service::check_headers, service_.get());
    // An event stream queues one event at a time, and the size of an event grows with the network.
    options.max_stream_queue_bytes = std::numeric_limits<std::size_t>::max();
    return options;
  }

  std::unique_ptr<Service> service_;
  net::HttpServer server_;
};

}  // namespace

std::unique_ptr<protocol::Role> make_gateway(net::EventLoop& loop, protocol::Environment& environment,
                                             const protocol::ClusterDescription& cluster,
                                             const GatewayOptions& options) {
  return std::make_unique<Gateway>(loop, make_service(environment, cluster, options.tokens), options.server);
}

}  // namespace gridse::api
