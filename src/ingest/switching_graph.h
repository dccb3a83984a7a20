#pragma once

// Follows the switch states of a network, and finds the held values that a topology change makes obsolete:
//
//   - every value at a node that is energized or de-energized, or at a switched element
//   - the flows between a switched element and its sources, and those of the meshes on that path
//   - the voltages behind the transformer that supplies a switched element or whose tap changes, except at a source
//
// A vertex is a node or an element, and an edge is an element's terminal. Every source is also joined to a root.

#include "ingest/model.h"

namespace gridse::ingest {

class SwitchingGraph {
 public:
  // `network` has the current states, and may be of another model than `map`. Neither is used afterwards.
  SwitchingGraph(const IndexedNetwork& network, const PointMap& map);

  // Ignores the elements that the network lacks.
  void apply_change(const grid::TopologyChange& change);
  // Returns the points with a hold that the changes since the previous call affect. Takes linear time if there are any.
  std::vector<Index> take_affected_points();
  void discard_changes();

 private:
  struct Edge {
    Index element = 0;
    Index node = 0;
    bool is_closed = true;
    bool was_closed = is_closed;
    bool was_ever_closed = is_closed;  // since the previous evaluation
  };
  struct Vertex {
    std::vector<Index> edges;  // an element's are in the order of its statuses
    std::optional<int> tap;    // of a transformer
    bool has_source = false;
  };
  struct HeldPoint {
    Index point = 0;
    Index node = 0;
    std::optional<Index> edge;  // unless it measures a node
    bool is_voltage = false;
  };
  // A depth-first search from the root.
  struct Tree {
    std::vector<Index> order;
    std::vector<Index> parents;          // kUnreached for the other vertices
    std::vector<bool> is_behind_bridge;  // the edge to its parent is in no cycle
  };
  // By vertex. A flow is that of the edge to its parent.
  struct Effects {
    std::vector<bool> has_new_flow;
    std::vector<bool> has_new_voltage;
    std::vector<bool> has_switched_neighbor;
  };

  void add_held_points(const IndexedNetwork& network, const PointMap& map);
  [[nodiscard]] Effects compute_effects(const Tree& tree) const;
  Index add_vertex(Id id);
  void add_edge(Index element, Index node, bool is_closed);
  [[nodiscard]] Tree search_tree(bool Edge::* is_usable) const;

  std::vector<Vertex> vertices_{1};
  std::vector<Edge> edges_;
  boost::unordered_flat_map<Id, Index> vertex_indices_;
  std::vector<HeldPoint> held_points_;
  std::set<Index> switched_elements_;
  std::set<Index> tapped_elements_;
};

}  // namespace gridse::ingest
