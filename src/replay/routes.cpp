#include "replay/routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/input_error.h"

namespace gridse::replay {
namespace {

constexpr std::size_t kMaxIdsPerFilter = 1000;

// Without `area`, a gateway would search all areas for a feeder that switching has dissolved.
std::vector<std::string> format_read_queries(Id area_id, std::span<const Id> feeder_ids) {
  std::vector<std::string> queries;
  while (!feeder_ids.empty()) {
    const std::size_t count = std::min(feeder_ids.size(), kMaxIdsPerFilter);
    queries.push_back(
        fmt::format("&allow_absent=true&area={}&feeder={}", area_id, fmt::join(feeder_ids.first(count), ",")));
    feeder_ids = feeder_ids.subspan(count);
  }
  return queries;
}

}  // namespace

std::vector<Route> plan_routes(std::string_view areas_json, const synthetic::PartScope& scope) {
  std::set<std::string> unrouted_streams;
  std::map<Id, std::vector<Id>> unrouted_feeders;  // by substation ID
  for (const synthetic::SubstationScope& substation : scope.substations) {
    unrouted_streams.insert(substation.streams.begin(), substation.streams.end());
    unrouted_feeders[substation.id] = substation.feeder_ids;
  }

  std::vector<Route> routes;
  const auto document = nlohmann::json::parse(areas_json);
  for (const nlohmann::json& area : document.at("areas")) {
    Route route{.gateway_urls = area.at("gateways")};
    for (std::string stream : area.at("streams")) {
      if (unrouted_streams.erase(stream) > 0) route.streams.push_back(std::move(stream));
    }
    std::vector<Id> feeder_ids;
    for (const Id substation_id : area.at("substation_ids")) {
      if (const auto entry = unrouted_feeders.extract(substation_id)) {
        feeder_ids.insert(feeder_ids.end(), entry.mapped().begin(), entry.mapped().end());
      }
    }
    route.read_queries = format_read_queries(area.at("id"), feeder_ids);
    if (!route.streams.empty() || !route.read_queries.empty()) routes.push_back(std::move(route));
  }
  if (!unrouted_streams.empty()) throw InputError("the cluster's network has no stream {}", *unrouted_streams.begin());
  if (!unrouted_feeders.empty()) {
    throw InputError("the cluster's network has no substation {}", unrouted_feeders.begin()->first);
  }
  return routes;
}

}  // namespace gridse::replay
