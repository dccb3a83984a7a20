#pragma once

#include "api/service.h"

namespace gridse::api {

struct TokenReload {
  std::optional<std::vector<AccessToken>> new_tokens;
  bool has_failed = false;
  std::int64_t revocation_count = 0;  // of `new_tokens`
};

// Must not throw.
using TokenReloader = std::function<TokenReload()>;

struct GatewayOptions {
  std::string cluster_id;
  net::HttpServerOptions server;
  std::vector<AccessToken> tokens;  // the newest secret of a name comes first
  std::int64_t revocation_count = 0;
  std::string fingerprint_key;
  TokenReloader reload_tokens;  // called every second, on a disk thread
  std::optional<std::filesystem::path> telemetry_path;
};

// Returns the gateway role, which listens for HTTP requests at once. `loop` is the main thread of `environment`.
std::unique_ptr<protocol::Role> make_gateway(net::EventLoop& loop, protocol::Environment& environment,
                                             const protocol::ClusterDescription& cluster, GatewayOptions options);

}  // namespace gridse::api
