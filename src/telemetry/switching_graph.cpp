#include "telemetry/switching_graph.h"

#include <algorithm>
#include <ranges>

namespace gridse::telemetry {
namespace {

using grid::Component;

constexpr Index kRoot = 0;
constexpr Index kUnreached = std::numeric_limits<Index>::max();

bool is_voltage_dependent(Component component) {
  return component == Component::kSource || component == Component::kShunt;
}

}  // namespace

template <typename Element>
void SwitchingGraph::add_element(const Element& element, Component component) {
  const Index vertex = add_vertex(element.id, component);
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
  if (component == Component::kSource) add_edge(vertex, kRoot, /*is_closed=*/true);
}

SwitchingGraph::SwitchingGraph(const IndexedNetwork& network, const PointMap& map) {
  for (const grid::Node& node : network.network.nodes) nodes_.push_back(add_vertex(node.id, Component::kNode));
  std::ranges::sort(nodes_, {}, [this](Index node) { return vertices_[node].id; });
  grid::visit_equipment(network.network, [&](Component component, const auto& elements) {
    if (component == Component::kNode) return;
    for (const auto& element : elements) add_element(element, component);
  });
  for (Vertex& vertex : vertices_) {
    const grid::Wiring* wiring = network.network.wirings.find_wiring(vertex.id);
    if (wiring == nullptr || vertex.component == Component::kNode) continue;
    for (const std::vector<grid::Leg>& legs : wiring->terminals) vertex.phases &= list_leg_phases(legs);
  }
  add_held_points(network, map);
}

Index SwitchingGraph::add_vertex(Id id, Component component) {
  vertices_.push_back({id, component});
  return vertex_indices_[id] = static_cast<Index>(vertices_.size() - 1);
}

void SwitchingGraph::add_edge(Index element, Index node, bool is_closed) {
  for (const Index vertex : {element, node}) vertices_[vertex].edges.push_back(static_cast<Index>(edges_.size()));
  edges_.push_back({element, node, is_closed});
}

void SwitchingGraph::add_held_points(const IndexedNetwork& network, const PointMap& map) {
  for (Index index = 0; index < map.points.size(); ++index) {
    const Point& point = map.points[index];
    if (!point.hold) continue;
    HeldPoint& held = held_points_.emplace_back(HeldPoint{index, point.is_power()});
    if (!network.catalog.find_sensor(point.element_id)) continue;
    const grid::Sensor& sensor = network.get_sensor(point.element_id).sensor;
    held.sensor = {sensor.component, sensor.measured_object, sensor.measured_terminal_type,
                   sensor.angle_measurement_type};
    const Index vertex = vertex_indices_.at(sensor.measured_object);
    if (sensor.measured_terminal_type != grid::TerminalType::kNode) {
      held.edge = vertices_[vertex].edges.at(get_terminal_index(sensor.measured_terminal_type));
    }
    held.node = held.edge ? edges_[*held.edge].node : vertex;
  }
}

void SwitchingGraph::apply_change(const grid::TopologyChange& change, std::int64_t time_ms) {
  for (const grid::ElementChange& element : change) {
    const auto entry = vertex_indices_.find(element.id);
    if (entry == vertex_indices_.end()) continue;
    Vertex& vertex = vertices_[entry->second];
    for (std::size_t side = 0; side < std::min(vertex.edges.size(), element.statuses.size()); ++side) {
      Edge& edge = edges_[vertex.edges[side]];
      if (edge.element != entry->second || element.statuses[side].value_or(edge.is_closed) == edge.is_closed) continue;
      edge.is_closed = !edge.is_closed;
      record_change({element.id, 0}, time_ms);
    }
    if (vertex.tap && element.tap_pos && std::exchange(vertex.tap, element.tap_pos) != element.tap_pos) {
      record_change({element.id, kTapAttribute}, time_ms);
    }
  }
}

void SwitchingGraph::record_transition(protocol::SwitchKey key, TimeRange time) {
  for (const std::int64_t time_ms : {time.earliest_ms, time.latest_ms}) record_change(key, time_ms);
}

void SwitchingGraph::record_change(protocol::SwitchKey key, std::int64_t time_ms) {
  changes_[key] = std::max(changes_[key], time_ms);
  pending_times_ms_.insert(time_ms);
}

// The changes may include evaluated ones, because a late report is logged after changes that followed it.
SwitchingGraph::AffectedPoints SwitchingGraph::take_affected_points(std::int64_t oldest_time_ms) {
  pending_times_ms_.erase(pending_times_ms_.begin(), pending_times_ms_.lower_bound(oldest_time_ms));
  if (pending_times_ms_.empty()) return {};
  std::erase_if(changes_, [oldest_time_ms](const auto& entry) { return entry.second < oldest_time_ms; });
  return find_affected_points(changes_, {*std::exchange(pending_times_ms_, {}).begin()});
}

SwitchingGraph::AffectedPoints SwitchingGraph::replace_network(SwitchingGraph next, std::int64_t time_ms) {
  record_differences(*this, next, time_ms);
  record_differences(next, *this, time_ms);
  pending_times_ms_.insert(time_ms);
  const AffectedPoints previous = find_affected_points(changes_, {*pending_times_ms_.begin(), time_ms});
  AffectedPoints affected = next.find_affected_points(changes_, previous.time);
  std::ranges::copy(previous.points, std::back_inserter(affected.points));
  for (std::size_t index = 0; index < held_points_.size(); ++index) {
    const HeldPoint& held = held_points_[index];
    if (held.sensor != next.held_points_[index].sensor) affected.points.push_back(held.point);
  }
  std::ranges::sort(affected.points);
  affected.points.erase(std::ranges::unique(affected.points).begin(), affected.points.end());
  next.changes_ = std::move(changes_);
  *this = std::move(next);
  return affected;
}

void SwitchingGraph::record_differences(const SwitchingGraph& first, const SwitchingGraph& second,
                                        std::int64_t time_ms) {
  for (const auto& [id, index] : first.vertex_indices_) {
    const Vertex& vertex = first.vertices_[index];
    if (vertex.component == Component::kNode) continue;
    const auto other = second.vertex_indices_.find(id);
    if (other == second.vertex_indices_.end() || second.vertices_[other->second].component != vertex.component ||
        second.list_terminals(other->second) != first.list_terminals(index)) {
      record_change({id, 0}, time_ms);
    } else if (second.vertices_[other->second].tap != vertex.tap) {
      record_change({id, kTapAttribute}, time_ms);
    }
  }
}

// Returns the node ID and the status of each.
std::vector<std::pair<Id, bool>> SwitchingGraph::list_terminals(Index element) const {
  std::vector<std::pair<Id, bool>> terminals;
  for (const Index edge : vertices_[element].edges) {
    terminals.emplace_back(vertices_[edges_[edge].node].id, edges_[edge].is_closed);
  }
  return terminals;
}

SwitchingGraph::AffectedPoints SwitchingGraph::find_affected_points(const ChangeTimes& changes, TimeRange time) const {
  std::vector<bool> is_switched(vertices_.size());
  std::vector<bool> is_changed(vertices_.size());
  for (const auto& [key, time_ms] : changes) {
    const auto entry = vertex_indices_.find(key.first);
    if (time_ms < time.earliest_ms || entry == vertex_indices_.end()) continue;
    is_changed[entry->second] = true;
    if (key.second != kTapAttribute) is_switched[entry->second] = true;
    time.latest_ms = std::max(time.latest_ms, time_ms);
  }
  if (held_points_.empty() || std::ranges::count(is_changed, true) == 0) return {.time = time};
  const Tree tree = search_tree(is_switched, /*is_switched_closed=*/true);
  const Regions regions = find_regions(tree, is_changed);
  const std::vector<bool> is_always_energized = find_energized_vertices(tree, is_switched);
  const auto is_passive = [&](const Edge& edge) {
    return (!edge.is_closed && !is_switched[edge.element]) || regions.is_passive[edge.element] ||
           regions.is_passive[edge.node];
  };
  const auto has_passive_injection = [&](Index edge) {
    const Vertex& element = vertices_[edges_[edge].element];
    const bool is_appliance = element.edges.size() == 1 || element.component == Component::kSource;
    return !is_appliance || is_passive(edges_[edge]);
  };
  std::vector<Index> points;
  for (const HeldPoint& held : held_points_) {
    if (!held.sensor || !regions.is_in_changed_island[held.node]) continue;
    const bool is_unaffected = held.is_power && is_always_energized[held.node] &&
                               (held.edge ? is_passive(edges_[*held.edge])
                                          : std::ranges::all_of(vertices_[held.node].edges, has_passive_injection));
    if (!is_unaffected) points.push_back(held.point);
  }
  return {std::move(points), time};
}

std::vector<std::pair<Id, Id>> SwitchingGraph::find_dependent_nodes(const std::set<Id>& element_ids) const {
  std::vector<Index> elements;
  std::vector<bool> is_switched(vertices_.size());
  for (const Id id : element_ids) {
    if (const auto entry = vertex_indices_.find(id); entry != vertex_indices_.end()) {
      is_switched[elements.emplace_back(entry->second)] = true;
    }
  }
  const Tree tree = search_tree(is_switched, /*is_switched_closed=*/true);
  const std::vector<bool> is_always_energized = find_energized_vertices(tree, is_switched);
  std::vector<bool> is_dependent(vertices_.size());
  for (const Index vertex : tree.order) is_dependent[vertex] = !is_always_energized[vertex];
  const auto is_supplied = [&](Index edge) { return !is_always_energized[edges_[edge].node]; };
  for (const Index element : elements) {
    if (std::ranges::any_of(vertices_[element].edges, is_supplied)) continue;
    for (const Index edge : vertices_[element].edges) is_dependent[edges_[edge].node] = true;
  }
  std::vector<std::pair<Id, Id>> ranges;
  bool is_range_open = false;
  for (const Index node : nodes_) {
    const Id id = vertices_[node].id;
    if (is_dependent[node] && !is_range_open) ranges.emplace_back(id, id);
    if (is_dependent[node]) ranges.back().second = id;
    is_range_open = is_dependent[node];
  }
  return ranges;
}

SwitchingGraph::Tree SwitchingGraph::search_tree(const std::vector<bool>& is_switched, bool is_switched_closed,
                                                 const std::vector<bool>& is_absent) const {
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
    const auto [element, node, is_closed] = edges_[edge];
    if (edge == parent_edge || !(is_switched[element] ? is_switched_closed : is_closed)) continue;
    if (!is_absent.empty() && is_absent[element]) continue;
    const Index neighbor = element == vertex ? node : element;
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

// A parallel path replaces a switched element only in the phases that it has. A vertex needs only the phases that reach
// it through the closed switched elements.
std::vector<bool> SwitchingGraph::find_energized_vertices(const Tree& tree,
                                                          const std::vector<bool>& is_switched) const {
  std::set<std::vector<bool>> absent_sets{std::vector<bool>(vertices_.size())};
  for (std::size_t phase = 0; phase < grid::kPhaseCount; ++phase) {
    std::vector<bool> is_absent(vertices_.size());
    for (const Index vertex : tree.order) {
      is_absent[vertex] = !vertices_[vertex].phases.test(phase) && !tree.is_behind_bridge[vertex];
    }
    absent_sets.insert(std::move(is_absent));
  }
  std::vector<bool> is_energized(vertices_.size());
  for (const Index vertex : tree.order) is_energized[vertex] = true;
  for (std::vector<bool> is_absent : absent_sets) {
    const std::vector<Index> parents = search_tree(is_switched, /*is_switched_closed=*/false, is_absent).parents;
    // A transformer whose sides share no phase may supply any.
    for (const Index vertex : tree.order) {
      if (is_switched[vertex] || vertices_[vertex].phases.none()) is_absent[vertex] = false;
    }
    const bool has_absent_element = std::ranges::count(is_absent, true) > 0;
    const Tree phase_tree =
        has_absent_element ? search_tree(is_switched, /*is_switched_closed=*/true, is_absent) : Tree();
    for (const Index vertex : has_absent_element ? phase_tree.order : tree.order) {
      if (parents[vertex] == kUnreached) is_energized[vertex] = false;
    }
  }
  return is_energized;
}

SwitchingGraph::Regions SwitchingGraph::find_regions(const Tree& tree, const std::vector<bool>& is_changed) const {
  // Both describe a vertex's subtree.
  std::vector<bool> has_change = is_changed;
  std::vector<bool> is_active = is_changed;
  const auto vertices = tree.order | std::views::drop(1);
  for (const Index vertex : vertices | std::views::reverse) {
    const Index parent = tree.parents[vertex];
    // Unequal ratios in a loop drive a flow that depends on the voltage.
    const bool has_ratio_in_loop =
        !tree.is_behind_bridge[vertex] && (vertices_[vertex].has_ratio() || vertices_[parent].has_ratio());
    if (has_ratio_in_loop || is_voltage_dependent(vertices_[vertex].component)) is_active[vertex] = true;
    if (is_active[vertex]) is_active[parent] = true;
    if (has_change[vertex]) has_change[parent] = true;
  }
  Regions regions{std::vector<bool>(vertices_.size()), std::vector<bool>(vertices_.size())};
  for (const Index vertex : vertices) {
    const Index parent = tree.parents[vertex];
    regions.is_in_changed_island[vertex] = parent == kRoot ? has_change[vertex] : regions.is_in_changed_island[parent];
    regions.is_passive[vertex] = regions.is_passive[parent] || (tree.is_behind_bridge[vertex] && !is_active[vertex]);
  }
  return regions;
}

}  // namespace gridse::telemetry
