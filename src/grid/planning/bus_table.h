#pragma once

// Merges the vertices that closed links join into buses. A linked group with a node injection sensor is not merged,
// because that sensor measures one node of the group; its links keep a finite admittance.
//
// A bus is identified by its representative vertex, whose feeder and zone own the bus: a busbar if it has one, else the
// member with the smallest ID.

#include "grid/planning/base_layout.h"

namespace gridse::grid {

class BusTable {
 public:
  // Both arguments must outlive the table.
  BusTable(const NetworkGraph& graph, const BaseLayout& layout);

  // `touched` must hold both ends of every link whose status changed. Returns the vertices of the linked
  // groups that may have changed.
  std::vector<Index> update_buses(std::span<const Index> touched);

  [[nodiscard]] Index get_bus(Index vertex) const { return buses_[vertex]; }
  // Ascending by ID.
  [[nodiscard]] std::span<const Index> get_members(Index bus) const;

 private:
  [[nodiscard]] bool has_link(Index vertex) const;
  void assign_linked_group(std::vector<Index> group);

  const NetworkGraph& graph_;
  const BaseLayout& layout_;
  std::vector<Index> buses_;
  boost::unordered_flat_map<Index, std::vector<Index>> merged_members_;  // only buses of several vertices
};

}  // namespace gridse::grid
