#pragma once

#include "api/service.h"

namespace gridse::api {

struct GatewayOptions {
  net::HttpServerOptions server;
  std::vector<AccessToken> tokens;
};

// Returns the gateway role, which listens for HTTP requests at once. `loop` is the main thread of `environment`.
std::unique_ptr<protocol::Role> make_gateway(net::EventLoop& loop, protocol::Environment& environment,
                                             const protocol::ClusterDescription& cluster,
                                             const GatewayOptions& options);

}  // namespace gridse::api
