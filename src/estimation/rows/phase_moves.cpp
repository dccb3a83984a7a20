#include "estimation/rows/phase_moves.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

namespace gridse::estimation {

std::vector<PhaseMove> list_phase_moves(const grid::FeederPlan& plan, const FeederTree& tree) {
  std::vector<Id> bus_ids(tree.vertices.size());
  for (auto vertices = tree.bus_vertices.begin(); const grid::ZonePlan& zone : plan.zones) {
    for (auto bus = zone.buses.begin(); const Index vertex : *vertices++) bus_ids[vertex] = bus++->id;
  }
  boost::unordered_flat_map<Id, std::vector<Index>> conductors;
  boost::unordered_flat_set<std::pair<Id, Index>> wire_parents;
  for (Index index = 0; const FeederTree::Vertex& vertex : tree.vertices) {
    conductors[bus_ids[index]].push_back(index);
    if (vertex.parent != kNoIndex) wire_parents.emplace(vertex.branch->id, vertex.parent);
    ++index;
  }
  std::vector<PhaseMove> moves;
  for (Index index = 0; index < tree.vertices.size(); ++index) {
    const FeederTree::Vertex& vertex = tree.vertices[index];
    if (vertex.parent == kNoIndex) continue;
    for (const Index other : conductors[bus_ids[vertex.parent]]) {
      if (tree.vertices[other].root != vertex.root && !wire_parents.contains({vertex.branch->id, other}))
        moves.push_back({index, other});
    }
  }
  return moves;
}

}  // namespace gridse::estimation
