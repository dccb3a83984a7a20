#include "grid/planning/feeder_assignment.h"

#include <utility>

#include "common/disjoint_sets.h"

namespace gridse::grid {
namespace {

void keep_minimum(std::optional<Index>& minimum, std::optional<Index> candidate) {
  if (candidate && (!minimum || *candidate < *minimum)) {
    minimum = candidate;
  }
}

}  // namespace

FeederAssignment::FeederAssignment(const NetworkGraph& graph, const BaseLayout& layout)
    : graph_(graph), layout_(layout), sections_by_vertex_(graph.get_vertex_count()) {
  for (Index edge = 0; edge < graph.edges.size(); ++edge) {
    const auto [from, to] = graph.edges[edge].vertices;
    if (layout.vertices[from].feeder != layout.vertices[to].feeder) {
      boundary_edges_.push_back(edge);
    }
  }
  states_.reserve(graph.get_vertex_count());
  for (const BaseAssignment& base : layout.vertices) {
    states_.push_back({.feeder = base.feeder, .is_energized = true});
  }
}

std::vector<FeederAssignment::StateChange> FeederAssignment::update_states(std::span<const Index> touched) {
  rebuild_sections(touched);
  const std::vector<Connection> connections = list_connections();
  std::vector<Supply> supplies = trace_islands(connections);
  assign_head_sections(connections, supplies);
  assign_transferred_sections(connections, supplies);

  std::vector<StateChange> changes;
  for (Index slot = 0; slot < sections_.size(); ++slot) {
    const Supply& supply = supplies[slot];
    if (std::exchange(sections_[slot].supply, supply) == supply) {
      continue;
    }
    for (const Index vertex : sections_[slot].vertices) {
      const VertexState state{.feeder = supply.feeder.value(),
                              .is_energized = supply.reference_vertex.has_value(),
                              .is_angle_reference = supply.reference_vertex == vertex};
      if (const VertexState previous = std::exchange(states_[vertex], state); previous != state) {
        changes.push_back({vertex, previous.feeder.id});
      }
    }
  }
  return changes;
}

void FeederAssignment::collect_vertices(VerticesByFeeder& vertices_by_feeder) const {
  for (const Section& section : sections_) {
    if (const auto entry = vertices_by_feeder.find(section.supply.feeder->id); entry != vertices_by_feeder.end()) {
      entry->second.insert(entry->second.end(), section.vertices.begin(), section.vertices.end());
    }
  }
}

// Every section that results from splitting or joining sections contains a touched vertex.
void FeederAssignment::rebuild_sections(std::span<const Index> touched) {
  for (const Index seed : touched) {
    if (const std::optional<Index> slot = sections_by_vertex_[seed]) {
      for (const Index vertex : sections_[*slot].vertices) {
        sections_by_vertex_[vertex].reset();
      }
      sections_[*slot] = {};
      free_slots_.push_back(*slot);
    }
  }
  for (const Index seed : touched) {
    if (!sections_by_vertex_[seed]) {
      add_section(seed);
    }
  }
}

void FeederAssignment::add_section(Index seed) {
  if (free_slots_.empty()) {
    free_slots_.push_back(sections_.size());
    sections_.emplace_back();
  }
  const Index slot = free_slots_.back();
  free_slots_.pop_back();

  Section& section = sections_[slot];
  section.base_feeder = layout_.vertices[seed].feeder;
  sections_by_vertex_[seed] = slot;
  section.vertices = graph_.search_vertices({seed}, [&](const Edge& edge, Index vertex) {
    return edge.is_closed() && layout_.vertices[vertex].feeder == section.base_feeder &&
           !std::exchange(sections_by_vertex_[vertex], slot);
  });
  for (const Index vertex : section.vertices) {
    section.is_pinned |= layout_.vertices[vertex].is_pinned;
    keep_minimum(section.first_source, graph_.find_connected_source(vertex));
  }
}

std::vector<FeederAssignment::Connection> FeederAssignment::list_connections() const {
  std::vector<Connection> connections;
  for (const Index index : boundary_edges_) {
    const Edge& edge = graph_.edges[index];
    if (edge.is_closed()) {
      for (const Index vertex : edge.vertices) {
        connections.push_back({.branch_id = edge.id,
                               .from_section = *sections_by_vertex_[edge.get_opposite(vertex)],
                               .to_section = *sections_by_vertex_[vertex],
                               .ends_at_feeder_head = layout_.vertices[vertex].is_feeder_head});
      }
    }
  }
  return connections;
}

// Finds each section's angle reference and applies rule 1.
std::vector<FeederAssignment::Supply> FeederAssignment::trace_islands(std::span<const Connection> connections) const {
  DisjointSets islands(sections_.size());
  for (const Connection& connection : connections) {
    islands.merge_sets(connection.from_section, connection.to_section);
  }
  std::vector<std::optional<Index>> first_sources(sections_.size());
  for (Index slot = 0; slot < sections_.size(); ++slot) {
    keep_minimum(first_sources[islands.find_root(slot)], sections_[slot].first_source);
  }

  std::vector<Supply> supplies(sections_.size());
  for (Index slot = 0; slot < sections_.size(); ++slot) {
    const Section& section = sections_[slot];
    const std::optional<Index> island_source = first_sources[islands.find_root(slot)];
    if (island_source) {
      supplies[slot].reference_vertex = graph_.appliances[*island_source].node;
    }
    if (section.is_pinned || section.first_source || !island_source) {
      supplies[slot].feeder = section.base_feeder;
    }
  }
  return supplies;
}

// Rules 2 and 3.
void FeederAssignment::assign_head_sections(std::span<const Connection> connections, std::span<Supply> supplies) const {
  const auto is_unassigned_head = [&](const Connection& connection) {
    const Section& from = sections_[connection.from_section];
    return from.is_pinned && from.base_feeder.kind == FeederKind::kSubstation &&
           !supplies[connection.to_section].feeder;
  };
  for (const Connection& connection : connections) {
    if (connection.ends_at_feeder_head && is_unassigned_head(connection)) {
      supplies[connection.to_section].feeder = sections_[connection.to_section].base_feeder;
    }
  }
  for (const Connection& connection : connections) {
    if (is_unassigned_head(connection)) {
      supplies[connection.to_section].feeder = {connection.branch_id, FeederKind::kFeeder,
                                                sections_[connection.from_section].base_feeder.substation_id};
    }
  }
}

// Rule 4, as a spanning forest in which no tree has two assigned sections. The edge order is fixed, so the choice
// between several neighbors does not depend on switches elsewhere.
void FeederAssignment::assign_transferred_sections(std::span<const Connection> connections,
                                                   std::span<Supply> supplies) {
  DisjointSets trees(supplies.size());
  for (const Connection& connection : connections) {
    const std::optional<FeederLabel> from_feeder = supplies[trees.find_root(connection.from_section)].feeder;
    const std::optional<FeederLabel> to_feeder = supplies[trees.find_root(connection.to_section)].feeder;
    if (!from_feeder || !to_feeder) {
      trees.merge_sets(connection.from_section, connection.to_section);
      supplies[trees.find_root(connection.to_section)].feeder = from_feeder ? from_feeder : to_feeder;
    }
  }
  for (Index slot = 0; slot < supplies.size(); ++slot) {
    supplies[slot].feeder = supplies[trees.find_root(slot)].feeder;
  }
}

}  // namespace gridse::grid
