#pragma once

// Tracks the feeder, the energization and the angle reference of every vertex under the current statuses.
//
// A section is a part of one base feeder that closed edges connect. A switch changes only the sections at its ends, and
// islands and load transfers follow from the graph of sections, which is about as small as the graph of feeders.
// The first rule that applies gives a section its feeder:
//
//   1. It has a pinned vertex or a connected source, or it is de-energized: its base feeder.
//   2. A closed branch joins its feeder's head vertex to a busbar: its base feeder.
//   3. Another closed branch joins it to a busbar: a new feeder with that branch as its head.
//   4. The feeder of the neighboring section that supplies it.

#include "grid/planning/base_layout.h"

namespace gridse::grid {

using VerticesByFeeder = boost::unordered_flat_map<Id, std::vector<Index>>;

struct VertexState {
  FeederLabel feeder;
  bool is_energized = false;
  bool is_angle_reference = false;

  bool operator==(const VertexState&) const = default;
};

class FeederAssignment {
 public:
  struct StateChange {
    Index vertex = 0;
    Id previous_feeder_id = 0;
  };

  // Both arguments must outlive the assignment. The first update must list every vertex.
  FeederAssignment(const NetworkGraph& graph, const BaseLayout& layout);

  // `touched` must hold the vertices of every edge and source whose status changed.
  std::vector<StateChange> update_states(std::span<const Index> touched);

  [[nodiscard]] const VertexState& get_state(Index vertex) const { return states_[vertex]; }
  // Appends its vertices, in unspecified order, to the entry of each feeder ID that `vertices_by_feeder` holds.
  void collect_vertices(VerticesByFeeder& vertices_by_feeder) const;

 private:
  struct Supply {
    std::optional<FeederLabel> feeder;      // empty until a rule applies
    std::optional<Index> reference_vertex;  // of the section's island; empty if it is de-energized

    bool operator==(const Supply&) const = default;
  };

  struct Section {
    std::vector<Index> vertices;  // empty in a free slot
    FeederLabel base_feeder;
    bool is_pinned = false;
    std::optional<Index> first_source;  // index into NetworkGraph::appliances
    Supply supply;
  };

  // One direction of a closed edge between base feeders.
  struct Connection {
    Id branch_id = 0;
    Index from_section = 0;
    Index to_section = 0;
    bool ends_at_feeder_head = false;
  };

  void rebuild_sections(std::span<const Index> touched);
  void add_section(Index seed);
  [[nodiscard]] std::vector<Connection> list_connections() const;
  [[nodiscard]] std::vector<Supply> trace_islands(std::span<const Connection> connections) const;
  void assign_head_sections(std::span<const Connection> connections, std::span<Supply> supplies) const;
  static void assign_transferred_sections(std::span<const Connection> connections, std::span<Supply> supplies);

  const NetworkGraph& graph_;
  const BaseLayout& layout_;
  std::vector<Index> boundary_edges_;  // those between base feeders, ascending
  // The order of the slots depends on the history of updates, so no result may depend on it.
  std::vector<Section> sections_;
  std::vector<Index> free_slots_;
  std::vector<std::optional<Index>> sections_by_vertex_;
  std::vector<VertexState> states_;
};

}  // namespace gridse::grid
