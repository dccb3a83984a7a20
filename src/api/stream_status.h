#pragma once

// The late and missing streams in GET /v1/status and `gridse status`.

#include "api/status_text.h"
#include "reader/status_probe.h"

namespace gridse::api {

// Returns std::nullopt if no coordinator has reported its streams.
std::optional<Json> describe_streams(const protocol::ClusterStatus& status);

// `streams` is a result of describe_streams.
std::vector<std::string> list_stream_warnings(const Json& streams);

}  // namespace gridse::api
