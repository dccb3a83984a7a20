#pragma once

// Follows the switch states of a network, and finds the held values that its changes may make obsolete, and the
// nodes that depend on a set of switches.
//
// A change can alter every value of its island, so only those survive that the loads and generators alone determine:
// the powers of a passive part that stayed energized. A part is passive if one terminal supplies it, and it has no
// changed element, source, shunt or transformer in a loop. The test holds for every intermediate state, because it
// takes a switched element as closed to find the parts, and as open to find what stayed energized.
//
// A vertex is a node or an element, and an edge is an element's terminal. Every source is also joined to a root.

#include <set>

#include "cluster/switch_table.h"
#include "telemetry/model.h"
#include "telemetry/point_sample.h"
#include "telemetry/points/sensor_phases.h"

namespace gridse::telemetry {

class SwitchingGraph {
 public:
  using ChangeTimes = std::map<protocol::SwitchKey, std::int64_t>;  // the newest of each attribute
  struct AffectedPoints {
    std::vector<Index> points;  // those with a hold, ascending
    TimeRange time;             // of the changes
  };

  // `network` has the current states, and may be of another model than `map`. Neither is used afterwards.
  SwitchingGraph(const IndexedNetwork& network, const PointMap& map);

  // Ignores the elements that the network lacks.
  void apply_change(const grid::TopologyChange& change, std::int64_t time_ms);
  // States that the attribute has changed at some point of `time`, whatever its state is now.
  void record_transition(protocol::SwitchKey key, TimeRange time);
  // Evaluates the changes since the previous call, in linear time if there are any. Ignores those before
  // `oldest_time_ms`.
  AffectedPoints take_affected_points(std::int64_t oldest_time_ms);
  // Evaluates `changes` from time.earliest_ms on, without recording them, and extends `time` to the newest.
  [[nodiscard]] AffectedPoints find_affected_points(const ChangeTimes& changes, TimeRange time) const;
  // Returns ascending ranges of IDs that include exactly these nodes: those that only the elements can supply, and the
  // nodes of each element that supplies none.
  [[nodiscard]] std::vector<std::pair<Id, Id>> find_dependent_nodes(const std::set<Id>& element_ids) const;
  // Becomes `next`, and evaluates the differences in connections, states and sensors as a change at `time_ms`.
  AffectedPoints replace_network(SwitchingGraph next, std::int64_t time_ms);

 private:
  struct Edge {
    Index element = 0;
    Index node = 0;
    bool is_closed = true;
  };
  struct Vertex {
    Id id = 0;
    grid::Component component = grid::Component::kNode;
    std::vector<Index> edges;            // an element's are in the order of its statuses
    std::optional<int> tap;              // of a transformer
    PhaseSet phases = PhaseSet().set();  // those that all of its terminals have

    [[nodiscard]] bool has_ratio() const { return tap || component == grid::Component::kGenericBranch; }
  };
  struct HeldPoint {
    Index point = 0;
    bool is_power = false;
    // What it measures. Empty if the network lacks the sensor.
    std::optional<std::tuple<grid::Component, Id, grid::TerminalType, grid::AngleType>> sensor;
    Index node = 0;
    std::optional<Index> edge;  // unless it measures a node
  };
  // A depth-first search from the root. The subtree of each child of the root is an island.
  struct Tree {
    std::vector<Index> order;
    std::vector<Index> parents;          // kUnreached for the other vertices
    std::vector<bool> is_behind_bridge;  // the edge to its parent is in no cycle
  };
  // By vertex.
  struct Regions {
    std::vector<bool> is_in_changed_island;
    std::vector<bool> is_passive;
  };

  template <typename Element>
  void add_element(const Element& element, grid::Component component);
  Index add_vertex(Id id, grid::Component component);
  void add_edge(Index element, Index node, bool is_closed);
  void add_held_points(const IndexedNetwork& network, const PointMap& map);
  void record_change(protocol::SwitchKey key, std::int64_t time_ms);
  void record_differences(const SwitchingGraph& first, const SwitchingGraph& second, std::int64_t time_ms);
  [[nodiscard]] std::vector<std::pair<Id, bool>> list_terminals(Index element) const;
  // It omits the elements of `is_absent`, which may be empty.
  [[nodiscard]] Tree search_tree(const std::vector<bool>& is_switched, bool is_switched_closed,
                                 const std::vector<bool>& is_absent = {}) const;
  // `tree` takes the switched elements as closed.
  [[nodiscard]] std::vector<bool> find_energized_vertices(const Tree& tree, const std::vector<bool>& is_switched) const;
  [[nodiscard]] Regions find_regions(const Tree& tree, const std::vector<bool>& is_changed) const;

  std::vector<Vertex> vertices_{1};
  std::vector<Edge> edges_;
  boost::unordered_flat_map<Id, Index> vertex_indices_;
  std::vector<Index> nodes_;  // ascending by ID
  std::vector<HeldPoint> held_points_;
  ChangeTimes changes_;
  std::set<std::int64_t> pending_times_ms_;  // of the changes that are not evaluated
};

}  // namespace gridse::telemetry
