#pragma once

#include "gateway/ingest.h"

namespace gridse::api {

// Parses the body of POST /v1/topology/changes, or throws InputError. `update_json` is normalized, and has sorted keys
// and no whitespace, so that a repeated request has the same bytes however it is formatted. The coordinators validate
// its contents.
protocol::TopologyChangeRequest parse_change_request(std::string_view body);

}  // namespace gridse::api
