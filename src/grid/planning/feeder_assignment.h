#pragma once

// Tracks the feeder, the energization and the angle reference of every vertex under the current statuses.
//
// The first rule that applies gives a section (section_graph.h) its feeder:
//
//   1. It has a pinned vertex or a connected source, or it is de-energized: its base feeder.
//   2. A closed branch joins its feeder's head vertex to a busbar: its base feeder.
//   3. Another closed branch joins it to a busbar: a new feeder with that branch as its head.
//   4. It is transferred: the feeder of the neighboring section that supplies it.
//   5. Only another area supplies it: its base feeder. Rules 2 to 4 ignore the ties between areas.

#include "grid/planning/section_graph.h"

namespace gridse::grid {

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
    VertexState previous_state;
  };

  // Both arguments must outlive the assignment.
  FeederAssignment(const NetworkGraph& graph, const BaseLayout& layout);

  // `touched` must hold the vertices of every edge and source whose status changed.
  std::vector<StateChange> update_states(std::span<const Index> touched);

  [[nodiscard]] VertexState get_state(Index vertex) const {
    const Supply& supply = supplies_[sections_.get_section_index(vertex)];
    return {supply.feeder, supply.is_energized, supply.reference_vertex == vertex};
  }
  [[nodiscard]] const SectionGraph& get_sections() const { return sections_; }

  // Ascending.
  [[nodiscard]] std::vector<Id> list_feeder_ids() const;
  [[nodiscard]] std::optional<Id> find_substation_id(Id feeder_id) const;
  // In unspecified order.
  [[nodiscard]] std::vector<Index> list_vertices(Id feeder_id) const;

 private:
  struct Supply {
    FeederLabel feeder;
    bool is_energized = false;
    std::optional<Index> reference_vertex;  // empty unless it is in this section

    bool operator==(const Supply&) const = default;
  };
  // By section index.
  using SectionFeeders = std::map<Index, std::optional<FeederLabel>>;

  void assign_sections(std::span<const Index> affected, std::vector<StateChange>& changes);
  [[nodiscard]] std::optional<FeederLabel> find_own_feeder(Index section) const;
  void assign_transferred_sections(SectionFeeders& feeders) const;
  void set_supply(Index section, const FeederLabel& feeder, std::vector<StateChange>& changes);
  void remove_supply(Index section, std::vector<StateChange>& changes);

  const NetworkGraph& graph_;
  const BaseLayout& layout_;
  SectionGraph sections_;
  // By section index; valid for the sections in `feeder_sections_`.
  std::vector<Supply> supplies_;
  // Pairs of a feeder ID and a section index.
  std::set<std::pair<Id, Index>> feeder_sections_;
};

}  // namespace gridse::grid
