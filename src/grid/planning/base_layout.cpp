#include "grid/planning/base_layout.h"

#include <algorithm>
#include <utility>

#include "common/disjoint_sets.h"
#include "common/input_error.h"
#include "grid/planning/bisection.h"
#include "grid/planning/clustering.h"
#include "grid/planning/feeder_tracing.h"
#include "grid/topology_change.h"

namespace gridse::grid {
namespace {

using VertexGroups = std::map<Id, std::vector<Index>>;

// Feeders with this many closed branches between them are one mesh.
constexpr Index kMeshTieCount = 32;
// A mesh is halved until its parts have at most this many loops, or a tenth as many vertices.
constexpr std::size_t kMaxMeshLoopCount = 3000;
// No elimination could hold a longer cut.
constexpr Index kMaxMeshCutSize = 1000;

Id find_smallest_id(const NetworkGraph& graph, std::span<const Index> vertices) {
  const auto get_id = [&](Index vertex) { return graph.vertices[vertex].id; };
  return get_id(std::ranges::min(vertices, {}, get_id));
}

VertexGroups group_by_feeder(std::span<const BaseAssignment> assignments) {
  VertexGroups groups;
  for (Index vertex = 0; vertex < assignments.size(); ++vertex) {
    groups[assignments[vertex].feeder.id].push_back(vertex);
  }
  return groups;
}

void pin_vertices(std::span<const Index> vertices, FeederLabel feeder, std::span<BaseAssignment> assignments) {
  for (const Index vertex : vertices) {
    assignments[vertex] = {.feeder = feeder, .is_pinned = true};
  }
}

void pin_as_island(const NetworkGraph& graph, std::span<const Index> vertices, std::span<BaseAssignment> assignments) {
  const Id id = find_smallest_id(graph, vertices);
  pin_vertices(vertices, {id, FeederKind::kIsland, id}, assignments);
}

// Returns the components, over the edges that `is_joining` accepts, that have at most `max_bus_count` buses.
template <typename Predicate>
VertexGroups find_small_components(const NetworkGraph& graph, Index max_bus_count, Predicate is_joining) {
  DisjointSets components(graph.get_vertex_count());
  DisjointSets buses(graph.get_vertex_count());
  for (const Edge& edge : graph.edges) {
    if (is_joining(edge)) {
      components.merge_sets(edge.vertices[0], edge.vertices[1]);
    }
    if (edge.is_closed_link()) {
      buses.merge_sets(edge.vertices[0], edge.vertices[1]);
    }
  }
  std::vector<Index> bus_counts(graph.get_vertex_count());
  for (Index vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    bus_counts[components.find_root(vertex)] += buses.find_root(vertex) == vertex ? 1 : 0;
  }
  VertexGroups groups;
  for (Index vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    if (const Index root = components.find_root(vertex); bus_counts[root] <= max_bus_count) {
      groups[graph.vertices[root].id].push_back(vertex);
    }
  }
  return groups;
}

// A zone lies in one feeder, so an island that is to be one zone must be one feeder.
void merge_small_islands(const NetworkGraph& graph, Index target_zone_size, std::span<BaseAssignment> assignments) {
  const auto has_source = [&](Index vertex) { return graph.find_connected_source(vertex).has_value(); };
  for (const auto& [id, vertices] : find_small_components(graph, target_zone_size, std::mem_fn(&Edge::is_closed))) {
    if (std::ranges::any_of(vertices, has_source)) {
      pin_as_island(graph, vertices, assignments);
    }
  }
  // If a component fits even with every switch closed, each island that switching can form in it is one zone.
  for (const auto& [id, vertices] : find_small_components(graph, target_zone_size, [](const Edge&) { return true; })) {
    pin_as_island(graph, vertices, assignments);
  }
}

// Within a mesh, the borders between the head branches' feeders are arbitrary, and can be very long.
void merge_meshed_feeders(const NetworkGraph& graph, std::span<BaseAssignment> assignments) {
  std::map<std::pair<Id, Id>, Index> tie_counts;
  std::vector<const Edge*> mesh_edges;
  for (const Edge& edge : graph.edges) {
    const FeederLabel first = assignments[edge.vertices[0]].feeder;
    const FeederLabel second = assignments[edge.vertices[1]].feeder;
    if (edge.is_closed() && first.id != second.id && first.substation_id == second.substation_id &&
        first.kind == FeederKind::kFeeder && second.kind == FeederKind::kFeeder &&
        ++tie_counts[std::minmax(first.id, second.id)] == kMeshTieCount) {
      mesh_edges.push_back(&edge);
    }
  }
  VertexGroups groups = mesh_edges.empty() ? VertexGroups() : group_by_feeder(assignments);
  for (const Edge* const edge : mesh_edges) {
    const auto [kept, merged] =
        std::minmax({assignments[edge->vertices[0]].feeder, assignments[edge->vertices[1]].feeder});
    if (kept.id != merged.id) {
      std::ranges::copy(std::exchange(groups[merged.id], {}), std::back_inserter(groups[kept.id]));
      pin_vertices(groups[kept.id], kept, assignments);
    }
  }
}

// Each feeder adds a variable to its substation's dense factor. Inside the substation's zones it is a cheap lateral.
void merge_surplus_feeders(std::span<BaseAssignment> assignments) {
  std::map<Id, std::vector<std::vector<Index>>> feeders_by_substation;
  for (auto& [id, vertices] : group_by_feeder(assignments)) {
    const FeederLabel label = assignments[vertices.front()].feeder;
    if (label.kind == FeederKind::kFeeder) {
      feeders_by_substation[label.substation_id].push_back(std::move(vertices));
    }
  }
  for (auto& [id, feeders] : feeders_by_substation) {
    std::ranges::stable_sort(feeders, std::greater(), std::ranges::size);
    for (std::size_t index = kMaxSubstationFeederCount; index < feeders.size(); ++index) {
      pin_vertices(feeders[index], {id, FeederKind::kSubstation, id}, assignments);
    }
  }
}

// Splits a feeder into clusters, and packs those that are small because they are disconnected.
std::vector<std::vector<Index>> split_feeder(const NetworkGraph& graph, std::span<const Index> vertices,
                                             Index part_size) {
  std::vector<std::vector<Index>> parts;
  for (const std::vector<Index>& cluster : cluster_vertices(graph, vertices, part_size)) {
    if (parts.empty() || parts.back().size() + cluster.size() > part_size) {
      parts.emplace_back();
    }
    parts.back().insert(parts.back().end(), cluster.begin(), cluster.end());
  }
  return parts;
}

std::vector<std::vector<Index>> divide_feeder(const NetworkGraph& graph, std::vector<Index> vertices,
                                              Index target_zone_size) {
  std::vector<std::vector<Index>> parts;
  for (std::vector<std::vector<Index>> pending{std::move(vertices)}; !pending.empty();) {
    std::vector<Index> part = std::move(pending.back());
    pending.pop_back();
    std::size_t degree_sum = 0;
    for (const Index vertex : part) {
      graph.visit_edges(vertex, [&](const Edge& edge, Index) { degree_sum += edge.is_closed() ? 1 : 0; });
    }
    const bool is_large_mesh = degree_sum / 2 > part.size() + kMaxMeshLoopCount &&
                               part.size() > std::max<std::size_t>(kMaxMeshLoopCount / 10, target_zone_size);
    if (auto halves = is_large_mesh ? bisect_vertices(graph, part, kMaxMeshCutSize) : std::nullopt) {
      std::ranges::move(*halves, std::back_inserter(pending));
    } else if (part.size() > std::max(kMaxFeederSize, target_zone_size)) {
      std::ranges::move(split_feeder(graph, part, std::max(kMaxFeederSize / 3, target_zone_size)),
                        std::back_inserter(parts));
    } else {
      parts.push_back(std::move(part));
    }
  }
  return parts;
}

void split_large_feeders(const NetworkGraph& graph, Index target_zone_size, std::span<BaseAssignment> assignments) {
  for (auto& [id, vertices] : group_by_feeder(assignments)) {
    const std::vector<std::vector<Index>> parts = divide_feeder(graph, std::move(vertices), target_zone_size);
    if (parts.size() == 1 && parts[0].size() <= std::max(kMaxFeederSize, target_zone_size)) {
      continue;
    }
    const FeederLabel whole = assignments[parts[0][0]].feeder;
    const auto defines_id = [&](Index vertex) {
      return assignments[vertex].is_feeder_head || graph.vertices[vertex].id == whole.id;
    };
    for (const auto& part : parts) {
      const Id part_id = std::ranges::any_of(part, defines_id) ? whole.id : find_smallest_id(graph, part);
      pin_vertices(part, {part_id, whole.kind, whole.substation_id}, assignments);
    }
  }
}

std::vector<BaseAssignment> draw_feeders(const NetworkGraph& graph, Index target_zone_size) {
  std::vector<BaseAssignment> assignments;
  assignments.reserve(graph.get_vertex_count());
  std::vector<Index> without_substation;
  for (const std::optional<BaseAssignment>& traced : trace_feeders(graph)) {
    if (!traced) {
      without_substation.push_back(assignments.size());
    }
    assignments.push_back(traced.value_or(BaseAssignment{}));
  }
  merge_small_islands(graph, target_zone_size, assignments);
  if (!without_substation.empty()) {
    pin_as_island(graph, without_substation, assignments);
  }
  merge_meshed_feeders(graph, assignments);
  merge_surplus_feeders(assignments);
  split_large_feeders(graph, target_zone_size, assignments);
  return assignments;
}

// Converts a partition of the file from node IDs to vertices. A star point follows the node of its first side.
VertexGroups convert_partition(const NetworkGraph& graph, const std::map<Id, std::vector<Id>>& partition) {
  boost::unordered_flat_map<Id, Id> group_ids_by_node(graph.node_count);
  for (const auto& [group_id, node_ids] : partition) {
    for (const Id node_id : node_ids) {
      group_ids_by_node.emplace(node_id, group_id);
    }
  }
  VertexGroups groups;
  for (Index node = 0; node < graph.node_count; ++node) {
    std::vector<Index>& group = groups[group_ids_by_node.at(graph.vertices[node].id)];
    group.push_back(node);
    graph.visit_edges(node, [&](const Edge& edge, Index star) {
      if (edge.kind == BranchKind::kLeg1) {
        group.push_back(star);
      }
    });
  }
  return groups;
}

FeederLabel find_most_common_feeder(std::span<const Index> vertices, std::span<const BaseAssignment> assignments) {
  std::map<FeederLabel, Index> counts;
  for (const Index vertex : vertices) {
    ++counts[assignments[vertex].feeder];
  }
  return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
}

// A feeder of the file takes its kind and substation from the automatic feeder that it overlaps most. If the file has
// only zones, each joins that automatic feeder.
void apply_file_feeders(const Network& network, const NetworkGraph& graph, std::span<BaseAssignment> assignments) {
  const bool has_feeders = !network.feeders.empty();
  for (const auto& [id, vertices] : convert_partition(graph, has_feeders ? network.feeders : network.zones)) {
    FeederLabel feeder = find_most_common_feeder(vertices, assignments);
    feeder.id = has_feeders ? id : feeder.id;
    pin_vertices(vertices, feeder, assignments);
  }
}

// The ID of a part of a split feeder, or of a feeder of the file, names no head branch.
void mark_pinned_heads(const NetworkGraph& graph, std::span<BaseAssignment> assignments) {
  const auto may_lack_head = [](const BaseAssignment& vertex) {
    return vertex.is_pinned && vertex.feeder.kind != FeederKind::kSubstation;
  };
  if (std::ranges::none_of(assignments, may_lack_head)) {
    return;
  }
  std::vector<bool> is_reached(graph.get_vertex_count());
  std::vector<Index> sources;
  for (Index vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    if (graph.find_connected_source(vertex)) {
      is_reached[vertex] = true;
      sources.push_back(vertex);
    }
  }
  graph.search_vertices(std::move(sources), [&](const Edge& edge, Index vertex) {
    if (!edge.is_closed() || is_reached[vertex]) {
      return false;
    }
    BaseAssignment& own = assignments[vertex];
    own.is_feeder_head |= may_lack_head(own) && edge.id != own.feeder.id &&
                          assignments[edge.get_opposite(vertex)].feeder.id != own.feeder.id;
    is_reached[vertex] = true;
    return true;
  });
}

VertexGroups draw_zones(const NetworkGraph& graph, std::span<const BaseAssignment> assignments, Index target_size) {
  VertexGroups zones;
  for (const auto& [feeder_id, vertices] : group_by_feeder(assignments)) {
    for (std::vector<Index>& cluster : cluster_vertices(graph, vertices, target_size)) {
      const Id zone_id = find_smallest_id(graph, cluster);
      zones.emplace(zone_id, std::move(cluster));
    }
  }
  return zones;
}

}  // namespace

void BaseLayout::assign_areas(const std::map<Id, Index>& substation_areas) {
  areas.clear();
  if (std::ranges::all_of(substation_areas, [](const auto& entry) { return entry.second == 0; })) {
    return;
  }
  for (const BaseAssignment& vertex : vertices) {
    const auto entry = substation_areas.find(vertex.feeder.substation_id);
    areas.push_back(entry == substation_areas.end() ? 0 : entry->second);
  }
}

BaseLayout draw_base_layout(const Network& network, const NetworkGraph& graph, Index target_zone_size) {
  if (target_zone_size == 0) {
    throw InputError("target_zone_size is 0, but must be at least 1");
  }
  if (!network.normal_states_json.empty()) {
    const Network normal = apply_normal_states(network);
    return draw_base_layout(normal, NetworkGraph(normal), target_zone_size);
  }
  const bool has_fixed_zones = !network.zones.empty();
  const bool is_automatic = !has_fixed_zones && network.feeders.empty();
  // Small islands are merged only if the file leaves both partitions open.
  BaseLayout layout{.vertices = draw_feeders(graph, is_automatic ? target_zone_size : 1),
                    .has_fixed_zones = has_fixed_zones};
  if (!is_automatic) {
    apply_file_feeders(network, graph, layout.vertices);
  }
  mark_pinned_heads(graph, layout.vertices);
  const VertexGroups zones =
      has_fixed_zones ? convert_partition(graph, network.zones) : draw_zones(graph, layout.vertices, target_zone_size);
  for (const auto& [zone_id, vertices] : zones) {
    for (const Index vertex : vertices) {
      layout.vertices[vertex].zone_id = zone_id;
    }
  }
  return layout;
}

}  // namespace gridse::grid
