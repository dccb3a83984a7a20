#include "ingest/switching_graph.h"

#include <algorithm>
#include <ranges>

namespace gridse::ingest {
namespace {

constexpr Index kRoot = 0;
constexpr Index kUnreached = std::numeric_limits<Index>::max();

std::size_t get_terminal_index(grid::TerminalType type) {
  using enum grid::TerminalType;
  if (type == kSide3) return 2;
  return type == kBranchTo || type == kSide2 ? 1 : 0;
}

}  // namespace

SwitchingGraph::SwitchingGraph(const IndexedNetwork& network, const PointMap& map) {
  for (const grid::Node& node : network.network.nodes) add_vertex(node.id);
  grid::visit_equipment(network.network, [this](grid::Component component, const auto& elements) {
    if (component == grid::Component::kNode) return;
    for (const auto& element : elements) {
      const Index vertex = add_vertex(element.id);
      if constexpr (requires { element.status; }) add_edge(vertex, vertex_indices_.at(element.node), element.status);
      if constexpr (requires { element.from_status; }) {
        add_edge(vertex, vertex_indices_.at(element.from_node), element.from_status);
        add_edge(vertex, vertex_indices_.at(element.to_node), element.to_status);
      }
      if constexpr (requires { element.sides; }) {
        for (const grid::TransformerSide& side : element.sides) {
          add_edge(vertex, vertex_indices_.at(side.node), side.status);
        }
      }
      if constexpr (requires { element.tap_pos; }) vertices_[vertex].tap = element.tap_pos.value_or(element.tap_nom);
      if (component == grid::Component::kSource) {
        vertices_[edges_.back().node].has_source = true;
        add_edge(vertex, kRoot, /*is_closed=*/true);
      }
    }
  });
  add_held_points(network, map);
}

void SwitchingGraph::add_held_points(const IndexedNetwork& network, const PointMap& map) {
  for (Index index = 0; index < map.points.size(); ++index) {
    const Point& point = map.points[index];
    if (!point.hold || !network.catalog.find_sensor(point.element_id)) continue;
    const grid::Sensor& sensor = network.get_sensor(point.element_id).sensor;
    const Index vertex = vertex_indices_.at(sensor.measured_object);
    if (sensor.measured_terminal_type == grid::TerminalType::kNode) {
      held_points_.push_back({index, vertex, std::nullopt, point.kind == PointKind::kVoltage});
    } else {
      const Index edge = vertices_[vertex].edges.at(get_terminal_index(sensor.measured_terminal_type));
      held_points_.push_back({index, edges_[edge].node, edge});
    }
  }
}

Index SwitchingGraph::add_vertex(Id id) {
  vertices_.emplace_back();
  return vertex_indices_[id] = static_cast<Index>(vertices_.size() - 1);
}

void SwitchingGraph::add_edge(Index element, Index node, bool is_closed) {
  for (const Index vertex : {element, node}) vertices_[vertex].edges.push_back(static_cast<Index>(edges_.size()));
  edges_.push_back({element, node, is_closed});
}

void SwitchingGraph::apply_change(const grid::TopologyChange& change) {
  for (const grid::ElementChange& element : change) {
    const auto entry = vertex_indices_.find(element.id);
    if (entry == vertex_indices_.end()) continue;
    Vertex& vertex = vertices_[entry->second];
    for (std::size_t side = 0; side < std::min(vertex.edges.size(), element.statuses.size()); ++side) {
      Edge& edge = edges_[vertex.edges[side]];
      if (edge.element != entry->second || element.statuses[side].value_or(edge.is_closed) == edge.is_closed) continue;
      edge.is_closed = !edge.is_closed;
      edge.was_ever_closed = true;
      switched_elements_.insert(entry->second);
    }
    if (vertex.tap && element.tap_pos && std::exchange(vertex.tap, element.tap_pos) != element.tap_pos) {
      tapped_elements_.insert(entry->second);
    }
  }
}

void SwitchingGraph::discard_changes() {
  for (const Index element : std::exchange(switched_elements_, {})) {
    for (const Index index : vertices_[element].edges) {
      edges_[index].was_closed = edges_[index].was_ever_closed = edges_[index].is_closed;
    }
  }
  tapped_elements_.clear();
}

SwitchingGraph::Tree SwitchingGraph::search_tree(bool Edge::* is_usable) const {
  struct Visit {
    Index vertex = 0;
    Index parent_edge = kUnreached;
    std::size_t edge_count = 0;  // of those that have been followed
  };
  Tree tree{{kRoot}, std::vector(vertices_.size(), kUnreached), std::vector<bool>(vertices_.size())};
  tree.parents[kRoot] = kRoot;
  // A vertex's index in tree.order, and the lowest one to which its subtree has an edge.
  std::vector<std::size_t> ranks(vertices_.size());
  std::vector<std::size_t> lowest_ranks(vertices_.size());
  for (std::vector<Visit> stack{{kRoot}}; !stack.empty();) {
    const auto [vertex, parent_edge, edge_count] = stack.back();
    if (stack.back().edge_count++ == vertices_[vertex].edges.size()) {
      const Index parent = tree.parents[vertex];
      tree.is_behind_bridge[vertex] = lowest_ranks[vertex] > ranks[parent];
      lowest_ranks[parent] = std::min(lowest_ranks[parent], lowest_ranks[vertex]);
      stack.pop_back();
      continue;
    }
    const Index edge = vertices_[vertex].edges[edge_count];
    if (edge == parent_edge || !(edges_[edge].*is_usable)) continue;
    const Index neighbor = edges_[edge].element == vertex ? edges_[edge].node : edges_[edge].element;
    if (tree.parents[neighbor] == kUnreached) {
      tree.parents[neighbor] = vertex;
      ranks[neighbor] = lowest_ranks[neighbor] = tree.order.size();
      tree.order.push_back(neighbor);
      stack.push_back({neighbor, edge});
    } else {
      lowest_ranks[vertex] = std::min(lowest_ranks[vertex], ranks[neighbor]);
    }
  }
  return tree;
}

SwitchingGraph::Effects SwitchingGraph::compute_effects(const Tree& tree) const {
  const std::vector<bool> no_vertices(vertices_.size());
  Effects effects{no_vertices, no_vertices, no_vertices};
  auto& [has_new_flow, has_new_voltage, has_switched_neighbor] = effects;
  for (const Index element : switched_elements_) {
    has_new_flow[element] = has_new_voltage[element] = true;
    for (const Index edge : vertices_[element].edges) has_switched_neighbor[edges_[edge].node] = true;
  }
  for (const Index element : tapped_elements_) has_new_voltage[element] = true;
  for (const Index vertex : tree.order | std::views::reverse) {
    const Index parent = tree.parents[vertex];
    if (parent == kRoot) continue;
    if (has_new_flow[vertex]) has_new_flow[parent] = true;
    const bool is_supplying = vertices_[vertex].tap && tree.is_behind_bridge[vertex];
    if (has_new_voltage[vertex] && !is_supplying) has_new_voltage[parent] = true;
  }
  for (const Index vertex : tree.order) {
    const Index parent = tree.parents[vertex];
    if (has_new_flow[parent] && !tree.is_behind_bridge[vertex]) has_new_flow[vertex] = true;
    if (has_new_voltage[parent]) has_new_voltage[vertex] = true;
  }
  return effects;
}

std::vector<Index> SwitchingGraph::take_affected_points() {
  if (switched_elements_.empty() && tapped_elements_.empty()) return {};
  const Tree before = search_tree(&Edge::was_closed);
  const Tree after = search_tree(&Edge::is_closed);
  const Tree tree = search_tree(&Edge::was_ever_closed);
  const Effects effects = compute_effects(tree);
  const auto is_affected = [&](const HeldPoint& point) -> bool {
    const Index node = point.node;
    if ((before.parents[node] == kUnreached) != (after.parents[node] == kUnreached)) return true;
    if (point.is_voltage) return effects.has_new_voltage[node] && !vertices_[node].has_source;
    if (!point.edge) return effects.has_switched_neighbor[node];
    const Edge& edge = edges_[*point.edge];
    if (switched_elements_.contains(edge.element)) return true;
    return edge.was_ever_closed && effects.has_new_flow[tree.parents[node] == edge.element ? node : edge.element];
  };
  std::vector<Index> points;
  for (const HeldPoint& point : held_points_) {
    if (is_affected(point)) points.push_back(point.point);
  }
  discard_changes();
  return points;
}

}  // namespace gridse::ingest
