#include "estimation/feeder_layout.h"

#include <numeric>
#include <unordered_map>

namespace gridse::estimation {
namespace {

struct Edge {
  Index neighbor = 0;
  Complex ratio;  // of the neighbor's voltage to this bus's
  double impedance = 0;
};

struct Vertex {
  grid::PlanBus bus;
  bool is_owned = false;
  double u_rated = 0;
  std::vector<Edge> neighbors;
  bool is_visited = false;
  Index fragment = 0;
  Complex voltage;
  double path_impedance = 0;
};

bool is_shared(const grid::PlanBus& bus) { return bus.is_energized && bus.scope != grid::BusScope::kZone; }

void add_edges(const grid::ZonePlan& zone, std::span<const Index> indices, std::vector<Vertex>& vertices) {
  for (const grid::PlanBranch& branch : zone.branches) {
    const std::optional<Index> from = branch.ends[0].bus;
    const std::optional<Index> to = branch.ends[1].bus;
    if (!from || !to || !branch.is_closed()) continue;
    const double impedance = 1 / compute_magnitude(branch.admittance[1][0]);
    vertices[indices[*from]].neighbors.push_back({indices[*to], 1.0 / branch.ratio, impedance});
    vertices[indices[*to]].neighbors.push_back({indices[*from], branch.ratio, impedance});
  }
}

// Visits the buses connected to `root`, and scales their voltages to a mean magnitude of 1.
IslandFragment trace_fragment(std::vector<Vertex>& vertices, Index root, Index fragment_index) {
  std::vector<Index> members{root};
  vertices[root].is_visited = true;
  vertices[root].voltage = 1;
  double magnitude_sum = 0;
  for (std::size_t next = 0; next < members.size(); ++next) {
    const Vertex& vertex = vertices[members[next]];
    magnitude_sum += compute_magnitude(vertex.voltage);
    for (const auto& [neighbor, ratio, impedance] : vertex.neighbors) {
      if (vertices[neighbor].is_visited) continue;
      vertices[neighbor].is_visited = true;
      vertices[neighbor].voltage = ratio * vertex.voltage;
      vertices[neighbor].path_impedance = vertex.path_impedance + impedance;
      members.push_back(neighbor);
    }
  }
  IslandFragment fragment;
  for (const Index member : members) {
    Vertex& vertex = vertices[member];
    vertex.voltage *= static_cast<double>(members.size()) / magnitude_sum;
    vertex.fragment = fragment_index;
    if (vertex.bus.is_angle_reference) fragment.reference_bus = vertex.bus.id;
    if (vertex.bus.scope == grid::BusScope::kSubstation) {
      (vertex.is_owned ? fragment.owned_border_buses : fragment.overlap_buses).push_back(vertex.bus.id);
    }
  }
  return fragment;
}

}  // namespace

FeederLayout::FeederLayout(const grid::FeederPlan& plan) {
  std::vector<Vertex> vertices;
  std::unordered_map<Id, Index> vertex_indices;
  std::vector<std::vector<Index>> zone_vertices;
  for (const grid::ZonePlan& zone : plan.zones) {
    std::vector<Index>& indices = zone_vertices.emplace_back();
    for (const grid::PlanBus& bus : zone.buses) {
      const auto [entry, is_new] = vertex_indices.try_emplace(bus.id, vertices.size());
      if (is_new) vertices.push_back({bus});
      if (indices.size() < zone.owned_bus_count) vertices[entry->second].is_owned = true;
      indices.push_back(entry->second);
      if (bus.is_energized && (bus.scope == grid::BusScope::kSubstation || bus.is_angle_reference)) {
        border_ids.insert(bus.id);
      }
    }
    for (const grid::PlanNode& node : zone.nodes) vertices[indices[node.bus]].u_rated = node.u_rated;
    add_edges(zone, indices, vertices);
  }
  // A fragment's root is the bus that most likely supplies it.
  std::vector<Index> roots(vertices.size());
  std::iota(roots.begin(), roots.end(), 0);
  std::ranges::stable_sort(roots, std::greater(), [&](Index root) {
    return std::tuple(vertices[root].bus.is_angle_reference, vertices[root].u_rated, !vertices[root].is_owned);
  });
  for (const Index root : roots) {
    if (!vertices[root].is_visited) {
      fragments.push_back(trace_fragment(vertices, root, static_cast<Index>(fragments.size())));
    }
  }
  vertex_count = static_cast<Index>(vertices.size());
  for (const std::vector<Index>& indices : zone_vertices) {
    Zone& zone = zones.emplace_back();
    zone.vertices = indices;
    zone.is_final = std::ranges::none_of(indices, [&](Index index) { return is_shared(vertices[index].bus); });
    for (const Index index : indices) {
      zone.bus_ids.push_back(vertices[index].bus.id);
      zone.nominal_voltages.push_back(vertices[index].voltage);
      zone.path_impedances.push_back(vertices[index].path_impedance);
      const grid::PlanBus& bus = vertices[index].bus;
      zone.is_border.push_back(is_shared(bus) || (bus.is_angle_reference && !zone.is_final));
      zone.bus_fragments.push_back(vertices[index].fragment);
    }
  }
}

}  // namespace gridse::estimation
