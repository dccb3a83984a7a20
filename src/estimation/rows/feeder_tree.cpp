#include "estimation/rows/feeder_tree.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "estimation/error_model/constants.h"
#include "estimation/linear/incidence.h"
#include "grid/couplings.h"

namespace gridse::estimation {
namespace {

// The ID, the kind and the number of the wire.
using BranchKey = std::tuple<Id, grid::BranchKind, std::uint8_t>;

BranchKey get_branch_key(const grid::ZonePlan& zone, const grid::PlanBranch& branch) {
  return {branch.id, branch.kind, zone.couplings ? zone.couplings->wires[&branch - zone.branches.data()].number : 0};
}

struct Edge {
  Index neighbor = 0;
  const grid::PlanBranch* branch = nullptr;
  std::uint8_t wire = 0;
  bool is_neighbor_at_to_end = false;
};

struct Bus {
  bool is_reference = false;
  bool is_head = false;
  bool is_upstream = false;
  double u_rated = 0;
  bool is_foreign = true;

  // The larger one more likely supplies the other.
  auto operator<=>(const Bus&) const = default;
};

struct Graph {
  std::vector<Bus> buses;
  Incidence<Edge> edges;
  std::vector<std::vector<Index>> zone_buses;
};

Graph build_graph(const grid::FeederPlan& plan) {
  Graph graph;
  boost::unordered_flat_map<std::pair<Id, std::uint8_t>, Index> indices;
  boost::unordered_flat_set<BranchKey> branches;
  boost::unordered_flat_set<Id> head_bus_ids;
  std::vector<std::pair<Index, Edge>> edges;
  for (const grid::ZonePlan& zone : plan.zones) {
    std::vector<Index>& buses = graph.zone_buses.emplace_back();
    buses.reserve(zone.buses.size());
    for (const grid::PlanBus& bus : zone.buses) {
      const std::uint8_t conductor = zone.couplings ? zone.couplings->conductors[buses.size()].number : 0;
      const auto [entry, is_new] = indices.try_emplace({bus.id, conductor}, graph.buses.size());
      if (is_new) graph.buses.push_back({bus.is_angle_reference});
      graph.buses[entry->second].is_foreign &= buses.size() >= zone.owned_bus_count;
      graph.buses[entry->second].is_upstream |= bus.is_upstream;
      buses.push_back(entry->second);
    }
    for (const grid::PlanNode& node : zone.nodes) graph.buses[buses[node.bus]].u_rated = node.u_rated;
    for (const grid::PlanBranch& branch : zone.branches) {
      // Two zones hold the branch between them.
      const BranchKey key = get_branch_key(zone, branch);
      if (!branch.is_closed() || branch.ends[0].bus == branch.ends[1].bus || !branches.insert(key).second) continue;
      for (std::size_t end = 0; end < 2; ++end) {
        edges.emplace_back(buses[*branch.ends[end].bus],
                           Edge{buses[*branch.ends[1 - end].bus], &branch, std::get<2>(key), end == 0});
        if (branch.id == plan.id) head_bus_ids.insert(zone.buses[*branch.ends[end].bus].id);
      }
    }
  }
  // The head branch may be one regulator of a bank, and so lack the other phases.
  for (const auto& [key, bus] : indices) graph.buses[bus].is_head = head_bus_ids.contains(key.first);
  // The tree must not depend on how the zones are drawn.
  std::ranges::stable_sort(
      edges, {}, [](const auto& edge) { return std::pair(edge.second.branch->id, edge.second.branch->kind); });
  graph.edges = Incidence<Edge>(graph.buses.size(), edges);
  return graph;
}

FeederTree::Vertex create_child(const FeederTree& tree, Index parent, const Edge& edge) {
  const Complex ratio = edge.branch->get_actual_ratio();
  const Complex impedance = compute_calibrated_impedance(*edge.branch);
  return {.parent = parent,
          .root = tree.vertices[parent].root,
          .section =
              is_transformer(*edge.branch) ? static_cast<Index>(tree.vertices.size()) : tree.vertices[parent].section,
          .wire = edge.wire,
          .branch = edge.branch,
          .ratio = edge.is_neighbor_at_to_end ? 1.0 / ratio : ratio,
          .impedance = edge.is_neighbor_at_to_end ? impedance : impedance * compute_squared_magnitude(ratio),
          .current_factor = edge.is_neighbor_at_to_end ? -1 : std::conj(ratio),
          .capacity = compute_capacity(*edge.branch)};
}

bool has_branch(const FeederTree::Vertex& vertex, const BranchKey& key) {
  return vertex.branch != nullptr && BranchKey(vertex.branch->id, vertex.branch->kind, vertex.wire) == key;
}

// Returns the vertex of each of the graph's buses.
std::vector<Index> span_graph(const Graph& graph, FeederTree& tree) {
  std::vector<Index> bus_vertices(graph.buses.size(), kNoIndex);
  std::vector<Index> roots(graph.buses.size());
  std::iota(roots.begin(), roots.end(), 0);
  std::ranges::stable_sort(roots, std::greater(), [&](Index bus) -> const Bus& { return graph.buses[bus]; });
  std::vector<Index> vertex_buses;
  tree.vertices.reserve(graph.buses.size());
  const auto add_vertex = [&](Index bus, const FeederTree::Vertex& vertex) {
    bus_vertices[bus] = vertex_buses.size();
    vertex_buses.push_back(bus);
    tree.vertices.emplace_back(vertex).is_owned = !graph.buses[bus].is_foreign;
  };
  Index next = 0;
  for (const Index root : roots) {
    if (bus_vertices[root] == kNoIndex) add_vertex(root, {.root = next, .section = next});
    for (; next < vertex_buses.size(); ++next) {
      for (const Edge& edge : graph.edges[vertex_buses[next]]) {
        if (bus_vertices[edge.neighbor] == kNoIndex) add_vertex(edge.neighbor, create_child(tree, next, edge));
        FeederTree::Vertex& vertex = tree.vertices[next];
        const Index lower = std::max(next, bus_vertices[edge.neighbor]);
        if (!vertex.is_owned || !has_branch(tree.vertices[lower], {edge.branch->id, edge.branch->kind, edge.wire})) {
          vertex.tie_variance += square(kTieFlowSigma * compute_capacity(*edge.branch));
        }
      }
    }
  }
  return bus_vertices;
}

// Returns by vertex the magnitude of the sum of the specified powers in its subtree: that of the loads or that of the
// generators, whichever is larger.
std::vector<double> sum_specified_powers(const grid::FeederPlan& plan, const FeederTree& tree) {
  std::vector<std::array<Complex, 2>> sums(tree.vertices.size());
  for (const std::vector<Index>* vertices = tree.bus_vertices.data(); const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanAppliance& appliance : zone.appliances) {
      if (!appliance.is_connected) continue;
      sums[(*vertices)[zone.nodes[appliance.node].bus]][appliance.kind == grid::ApplianceKind::kGenerator ? 1 : 0] +=
          appliance.specified_power.value_or(0);
    }
    ++vertices;
  }
  std::vector<double> magnitudes(sums.size());
  for (std::size_t index = sums.size(); index-- > 0;) {
    const auto& [load, generation] = sums[index];
    magnitudes[index] = std::max(compute_magnitude(load), compute_magnitude(generation));
    if (const Index parent = tree.vertices[index].parent; parent != kNoIndex)
      sums[parent] = {sums[parent][0] + load, sums[parent][1] + generation};
  }
  return magnitudes;
}

std::vector<std::vector<float>> compute_capacities(const grid::FeederPlan& plan, const FeederTree& tree) {
  const std::vector<double> specified_powers = sum_specified_powers(plan, tree);
  std::vector<std::vector<float>> capacities(plan.zones.size());
  for (std::size_t zone = 0; zone < plan.zones.size(); ++zone) {
    capacities[zone].reserve(plan.zones[zone].branches.size());
    for (const Index* next = tree.branch_vertices[zone].data();
         const grid::PlanBranch& branch : plan.zones[zone].branches) {
      const Index vertex = *next++;
      const bool is_radial = vertex != kNoIndex && !tree.vertices[vertex].is_in_loop;
      capacities[zone].push_back(
          static_cast<float>(compute_capacity(branch, is_radial ? specified_powers[vertex] : 0)));
    }
  }
  return capacities;
}

}  // namespace

FeederTree::FeederTree(const grid::FeederPlan& plan) {
  Graph graph = build_graph(plan);
  const std::vector<Index> graph_vertices = span_graph(graph, *this);
  bus_vertices = std::move(graph.zone_buses);
  for (std::size_t zone = 0; zone < plan.zones.size(); ++zone) {
    for (Index& bus : bus_vertices[zone]) bus = graph_vertices[bus];
    branch_vertices.emplace_back().reserve(plan.zones[zone].branches.size());
    for (const grid::PlanBranch& branch : plan.zones[zone].branches) {
      Index& vertex = branch_vertices.back().emplace_back(kNoIndex);
      if (!branch.is_closed()) continue;
      Index lower = bus_vertices[zone][*branch.ends[0].bus];
      Index upper = bus_vertices[zone][*branch.ends[1].bus];
      if (has_branch(vertices[std::max(lower, upper)], get_branch_key(plan.zones[zone], branch)))
        vertex = std::max(lower, upper);
      for (; vertex == kNoIndex && lower != upper; lower = vertices[lower].parent) {
        if (lower < upper) std::swap(lower, upper);
        vertices[lower].is_in_loop = true;
      }
    }
  }
  branch_capacities = compute_capacities(plan, *this);
}

}  // namespace gridse::estimation
