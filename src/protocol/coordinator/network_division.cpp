#include "protocol/coordinator/network_division.h"

#include <algorithm>
#include <ranges>

#include "common/parallel_for.h"
#include "grid/sensor_catalog_codec.h"
#include "protocol/areas.h"

namespace gridse::protocol {
namespace {

struct Substation {
  std::size_t bus_count = 0;
  std::set<Id> neighbor_ids;
};

// By ID.
using Substations = std::map<Id, Substation>;

// Two substations are neighbors if they share a border bus.
Substations collect_substations(const grid::NetworkPlan& plan) {
  Substations substations;
  std::unordered_map<Id, std::set<Id>> holders_by_bus;
  for (const grid::PlannedFeeder& feeder : plan.feeders) {
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      substations[feeder.substation_id].bus_count += zone.get_owned_nodes().size();
      for (const grid::PlanBus& bus : zone.buses) {
        if (bus.scope == grid::BusScope::kSubstation) {
          holders_by_bus[bus.id].insert(feeder.substation_id);
        }
      }
    }
  }
  for (const auto& [bus_id, holders] : holders_by_bus) {
    for (const Id holder : holders) {
      substations[holder].neighbor_ids.insert(holders.begin(), holders.end());
    }
  }
  return substations;
}

// Returns `ids` in breadth-first order from the last of them.
std::vector<Id> order_by_distance(const Substations& substations, const std::vector<Id>& ids) {
  std::set<Id> unvisited(ids.begin(), ids.end());
  std::vector<Id> order;
  for (const Id root : ids | std::views::reverse) {
    if (unvisited.erase(root) == 0) {
      continue;
    }
    order.push_back(root);
    for (std::size_t next = order.size() - 1; next < order.size(); ++next) {
      std::ranges::copy_if(substations.at(order[next]).neighbor_ids, std::back_inserter(order),
                           [&unvisited](Id neighbor) { return unvisited.erase(neighbor) > 0; });
    }
  }
  return order;
}

// Recursive bisection: the first part has the substations nearest to a peripheral one.
void add_areas(const Substations& substations, std::vector<Id> ids, Index area_size, Directory& directory) {
  std::size_t bus_count = 0;
  for (const Id id : ids) {
    bus_count += substations.at(id).bus_count;
  }
  const std::size_t area_count = std::min((bus_count + area_size / 2) / area_size, ids.size());
  if (area_count <= 1) {
    std::ranges::sort(ids);
    Area& area = *directory.add_areas();
    area.mutable_substation_ids()->Assign(ids.begin(), ids.end());
    area.set_bus_count(bus_count);
    return;
  }
  ids = order_by_distance(substations, order_by_distance(substations, ids));
  const std::size_t target_count = bus_count * (area_count / 2) / area_count;
  auto cut = std::next(ids.begin());
  std::size_t first_count = substations.at(ids.front()).bus_count;
  while (std::next(cut) != ids.end() && first_count + substations.at(*cut).bus_count / 2 < target_count) {
    first_count += substations.at(*cut++).bus_count;
  }
  add_areas(substations, {ids.begin(), cut}, area_size, directory);
  add_areas(substations, {cut, ids.end()}, area_size, directory);
}

void add_streams(const grid::NetworkPlan& plan, const grid::SensorCatalog& catalog, Directory& directory) {
  // By stream and area. Area 0 takes a stream whose sensors are all excluded.
  std::vector<std::map<Index, std::size_t>> sensor_counts(catalog.get_stream_names().size(), {{0, 0}});
  for (const grid::PlannedFeeder& feeder : plan.feeders) {
    const Index area = get_substation_area(directory, feeder.substation_id);
    for (const Index sensor : *feeder.sensor_indices) {
      ++sensor_counts[catalog.get_entries()[sensor].stream][area];
    }
  }
  directory.mutable_stream_names()->Assign(catalog.get_stream_names().begin(), catalog.get_stream_names().end());
  for (const std::map<Index, std::size_t>& counts : sensor_counts) {
    directory.add_stream_areas(
        std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first);
  }
}

}  // namespace

NetworkDivision divide_network(const grid::NetworkPlan& plan, const grid::SensorCatalog& catalog, Index area_size,
                               unsigned thread_count) {
  NetworkDivision division;
  const Substations substations = collect_substations(plan);
  const auto ids = substations | std::views::keys;
  add_areas(substations, {ids.begin(), ids.end()}, area_size, division.directory);
  add_streams(plan, catalog, division.directory);
  std::vector<std::vector<Index>> streams_by_area(division.directory.areas_size());
  for (Index stream = 0; const Index area : division.directory.stream_areas()) {
    streams_by_area[area].push_back(stream++);
  }
  division.catalogs.resize(streams_by_area.size());
  visit_in_parallel(streams_by_area.size(), thread_count, [&](std::size_t area) {
    division.catalogs[area] = grid::encode_sensor_catalog(catalog, streams_by_area[area]);
  });
  return division;
}

}  // namespace gridse::protocol
