#pragma once

#include "protocol/reader/status_probe.h"

namespace gridse::api {

// Names the gateways that may still accept a revoked token.
std::vector<std::string> list_token_warnings(const protocol::ClusterStatus& status);

}  // namespace gridse::api
