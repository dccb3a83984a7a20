#include "records/model/network_division.h"

#include <algorithm>

#include "cluster/areas.h"
#include "common/parallel_for.h"
#include "grid/planning/graph_bisection.h"
#include "grid/sensor_catalog_codec.h"
#include "results/phase_values.h"

namespace gridse::protocol {
namespace {

// A closed branch between two areas adds variables to their factors, and an open one only a few values. Without the
// open ones, substations that have their own sources would be grouped at random.
constexpr int kClosedBranchEdgeCount = 8;

// Each vertex is a substation with its number of buses. A branch between two is one or several edges.
struct SubstationGraph {
  std::vector<Id> ids;  // ascending
  grid::WeightedGraph graph;
};

SubstationGraph build_substation_graph(const grid::NetworkPlan& plan) {
  std::map<Id, std::vector<const grid::ZonePlan*>> zones_by_substation;
  for (const grid::PlannedFeeder& feeder : plan.feeders) {
    for (const grid::ZonePlan& zone : feeder.plan->zones) {
      zones_by_substation[feeder.substation_id].push_back(&zone);
    }
  }
  SubstationGraph substations;
  // By branch ID. The zones at both ends of a branch hold it.
  std::unordered_map<Id, Index> first_holders;
  for (const auto& [substation_id, zones] : zones_by_substation) {
    const Index vertex = substations.ids.size();
    substations.ids.push_back(substation_id);
    substations.graph.emplace_back();
    for (const grid::ZonePlan* zone : zones) {
      results::visit_node_conductors(zone->get_owned_nodes(), [&](auto) { ++substations.graph[vertex].weight; });
      for (const grid::PlanBranch& branch : zone->branches) {
        const Index other = first_holders.try_emplace(branch.id, vertex).first->second;
        if (const int count = branch.is_closed() ? kClosedBranchEdgeCount : 1; other != vertex) {
          std::fill_n(std::back_inserter(substations.graph[vertex].neighbors), count, other);
          std::fill_n(std::back_inserter(substations.graph[other].neighbors), count, vertex);
        }
      }
    }
  }
  return substations;
}

// The reduction tree halves the range of areas in the same way, and its cost is cubic in the branches that are cut.
void add_areas(const SubstationGraph& substations, std::int64_t area_count, Directory& directory) {
  if (area_count <= 1) {
    Area& area = *directory.add_areas();
    area.mutable_substation_ids()->Assign(substations.ids.begin(), substations.ids.end());
    area.set_bus_count(grid::sum_weights(substations.graph));
    return;
  }
  const auto parts =
      grid::bisect_graph(substations.graph, grid::sum_weights(substations.graph) * (area_count / 2) / area_count);
  const std::int64_t first_count = std::clamp(area_count / 2, area_count - std::ssize(parts[1]), std::ssize(parts[0]));
  for (const auto& [vertices, count] : {std::pair(parts[0], first_count), {parts[1], area_count - first_count}}) {
    SubstationGraph part{.graph = grid::extract_subgraph(substations.graph, vertices)};
    for (const Index vertex : vertices) {
      part.ids.push_back(substations.ids[vertex]);
    }
    add_areas(part, count, directory);
  }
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
  const SubstationGraph substations = build_substation_graph(plan);
  const std::int64_t area_count = (grid::sum_weights(substations.graph) + (area_size / 2)) / area_size;
  add_areas(substations, std::min(area_count, std::ssize(substations.ids)), division.directory);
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
