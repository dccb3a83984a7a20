#pragma once

#include "api/http/access.h"
#include "reader/status_probe.h"

namespace gridse::api {

// The first of `tokens` with each name and role is the current one.
protocol::TokenReport list_token_fingerprints(const std::vector<AccessToken>& tokens, const std::string& key);

// Names the gateways that may still accept a revoked token.
std::vector<std::string> list_token_warnings(const protocol::ClusterStatus& status);

}  // namespace gridse::api
