#pragma once

// Which gateways a replayer sends its streams to and reads its buses from.

#include "synthetic/generator/part_scope.h"

namespace gridse::replay {

struct Route {
  std::vector<std::string> gateway_urls;
  std::vector<std::string> streams;
  // One read of the estimate each: empty, or a filter that starts with "&".
  std::vector<std::string> read_queries;
};

// Returns one route per area of `areas_json`, the answer to GET /v1/areas, that has a stream or a substation of
// `scope`. Throws InputError if one of those is in no area.
std::vector<Route> plan_routes(std::string_view areas_json, const synthetic::PartScope& scope);

}  // namespace gridse::replay
