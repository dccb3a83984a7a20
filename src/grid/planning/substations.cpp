#include "grid/planning/substations.h"

#include <algorithm>
#include <set>

#include "common/disjoint_sets.h"

namespace gridse::grid {
namespace {

constexpr double kMaxLowVoltage = 1e3;
constexpr double kMaxMediumVoltage = 52e3;

// A region is a connected part of one voltage level, whatever its statuses. It is transmission if it is high voltage,
// or if it has fewer vertices than the medium-voltage regions directly below it, like 33 kV above 11 kV.
std::vector<VertexRole> classify_voltage_levels(const NetworkGraph& graph) {
  const auto get_voltage = [&](Index vertex) { return graph.vertices[vertex].u_rated; };
  DisjointSets regions(graph.get_vertex_count());
  std::vector<std::pair<Index, Index>> step_downs;
  for (const Edge& edge : graph.edges) {
    const auto [lower, upper] = std::ranges::minmax(edge.vertices[0], edge.vertices[1], {}, get_voltage);
    if (!graph.changes_voltage_level(edge)) {
      regions.merge_sets(lower, upper);
    } else if (get_voltage(lower) > kMaxLowVoltage) {
      step_downs.emplace_back(upper, lower);
    }
  }

  std::vector<Index> region_sizes(graph.get_vertex_count());
  for (Index vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    ++region_sizes[regions.find_root(vertex)];
  }
  std::vector<Index> supplied_sizes(graph.get_vertex_count());
  std::set<std::pair<Index, Index>> region_pairs;
  for (const auto& [upper, lower] : step_downs) {
    if (region_pairs.emplace(regions.find_root(upper), regions.find_root(lower)).second) {
      supplied_sizes[regions.find_root(upper)] += region_sizes[regions.find_root(lower)];
    }
  }

  std::vector<VertexRole> roles(graph.get_vertex_count(), VertexRole::kDistribution);
  for (Index vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    const Index region = regions.find_root(vertex);
    if (get_voltage(vertex) > kMaxMediumVoltage || supplied_sizes[region] > region_sizes[region]) {
      roles[vertex] = VertexRole::kTransmission;
    }
  }
  return roles;
}

void mark_busbars(const NetworkGraph& graph, std::vector<VertexRole>& roles) {
  const auto try_set_role = [&](Index vertex, VertexRole role) {
    const bool is_unset = roles[vertex] == VertexRole::kDistribution;
    roles[vertex] = is_unset ? role : roles[vertex];
    return is_unset;
  };
  std::vector<Index> busbars;
  const auto add_busbar = [&](Index vertex) {
    if (try_set_role(vertex, VertexRole::kBusbar)) {
      busbars.push_back(vertex);
    }
  };
  for (Index vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    if (roles[vertex] == VertexRole::kTransmission || graph.find_connected_source(vertex)) {
      add_busbar(vertex);
      graph.visit_edges(vertex, [&](const Edge& edge, Index neighbor) {
        if (edge.is_leg() || graph.changes_voltage_level(edge)) {
          add_busbar(neighbor);
        }
      });
    }
  }
  for (Index star = graph.node_count; star < graph.get_vertex_count(); ++star) {
    if (roles[star] == VertexRole::kBusbar) {
      graph.visit_edges(star, [&](const Edge&, Index neighbor) { add_busbar(neighbor); });
    }
  }
  graph.search_vertices(std::move(busbars), [&](const Edge& edge, Index vertex) {
    return edge.is_closed_link() && try_set_role(vertex, VertexRole::kLinkedToBusbar);
  });
}

std::vector<std::optional<Id>> assign_substation_ids(const NetworkGraph& graph, std::span<const VertexRole> roles) {
  DisjointSets substations(graph.get_vertex_count());
  for (const Edge& edge : graph.edges) {
    const auto [from, to] = edge.vertices;
    if (roles[from] != VertexRole::kDistribution && roles[to] != VertexRole::kDistribution &&
        (edge.kind == BranchKind::kLink || edge.is_leg() || graph.changes_voltage_level(edge))) {
      substations.merge_sets(from, to);
    }
  }
  std::vector<std::optional<Id>> ids(graph.get_vertex_count());
  for (Index node = 0; node < graph.node_count; ++node) {
    if (roles[node] == VertexRole::kBusbar) {
      std::optional<Id>& id = ids[substations.find_root(node)];
      id = std::min(id.value_or(graph.vertices[node].id), graph.vertices[node].id);
    }
  }
  for (Index vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    ids[vertex] = ids[substations.find_root(vertex)];
  }
  return ids;
}

}  // namespace

Substations find_substations(const NetworkGraph& graph) {
  Substations substations{.roles = classify_voltage_levels(graph)};
  mark_busbars(graph, substations.roles);
  substations.ids = assign_substation_ids(graph, substations.roles);
  return substations;
}

}  // namespace gridse::grid
