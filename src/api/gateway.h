#pragma once

#include "api/service.h"

namespace gridse::api {

// Returns the tokens that replace the current ones, if any. Must not throw.
using TokenReloader = std::function<std::optional<std::vector<AccessToken>>()>;

struct GatewayOptions {
  std::string cluster_id;
  net::HttpServerOptions server;
  std::vector<AccessToken> tokens;
  TokenReloader reload_tokens;  // called every second, on a disk thread
  std::optional<ingest::TelemetryOptions> telemetry;
};

// Returns the gateway role, which listens for HTTP requests at once. `loop` is the main thread of `environment`.
std::unique_ptr<protocol::Role> make_gateway(net::EventLoop& loop, protocol::Environment& environment,
                                             const protocol::ClusterDescription& cluster, GatewayOptions options);

}  // namespace gridse::api
