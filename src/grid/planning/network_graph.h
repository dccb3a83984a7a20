#pragma once

// A network as a multigraph with dense indices. A vertex is a node or the star point of a three-winding transformer,
// and an edge is a branch or a leg. The structure is fixed; statuses, taps and shunt admittances can change. The graph
// holds all that a plan needs, in a fraction of the memory of a Network.

#include "grid/plan.h"
#include "grid/planning/branch_model.h"
#include "grid/planning/index_groups.h"
#include "grid/topology_change.h"

namespace gridse::grid {

inline constexpr Index kLegCount = 3;

bool is_branch(Component component);

struct Edge {
  Id id = 0;
  Index element = 0;                // index into NetworkGraph::lines, or into the Network vector that `kind` selects
  std::array<Index, 2> vertices{};  // from, to
  int tap_pos = 0;
  BranchKind kind = BranchKind::kLine;
  std::array<bool, 2> statuses{};

  [[nodiscard]] bool is_closed() const { return statuses[0] && statuses[1]; }
  [[nodiscard]] bool is_closed_link() const { return kind == BranchKind::kLink && is_closed(); }
  [[nodiscard]] bool is_leg() const { return kind >= BranchKind::kLeg1; }
  [[nodiscard]] Index get_opposite(Index vertex) const { return vertices[vertices[0] == vertex ? 1 : 0]; }
};

// The members of a BranchModel that a line uses.
struct LineModel {
  Complex series_admittance;
  Complex shunt_admittance;
  std::optional<double> rating;
};

struct NetworkGraph {
  NetworkGraph() = default;
  explicit NetworkGraph(const Network& network);

  // Derives the IndexGroups members from the others.
  void index_elements();

  // Returns the index into `appliances` of an appliance, or into `edges` of a branch or of its first leg.
  [[nodiscard]] Index get_index(ElementLocation location) const;
  // Returns all statuses and the tap position of an element other than a node.
  [[nodiscard]] ElementChange get_state(ElementLocation location) const;
  // Returns the vertices of a branch or an appliance.
  [[nodiscard]] std::vector<Index> list_vertices(ElementLocation location) const;
  // Both append the vertices of each element whose state changes to `touched`. A change sets g1 and b1 together.
  void set_state(ElementLocation location, const ElementChange& change, std::vector<Index>& touched);
  void copy_states(const Network& network, std::vector<Index>& touched);

  [[nodiscard]] Index get_vertex_count() const { return vertices.size(); }
  [[nodiscard]] bool is_node(Index vertex) const { return vertex < node_count; }
  [[nodiscard]] bool changes_voltage_level(const Edge& edge) const {
    return vertices[edge.vertices[0]].u_rated != vertices[edge.vertices[1]].u_rated;
  }
  // Returns the index into `appliances` of the first connected source at `vertex`.
  [[nodiscard]] std::optional<Index> find_connected_source(Index vertex) const;
  [[nodiscard]] BranchModel compute_edge_model(const Edge& edge) const;

  // Calls visit(edge, opposite vertex) once for each edge at `vertex`.
  template <typename Visitor>
  void visit_edges(Index vertex, Visitor visit) const {
    for (const Index edge : edges_by_vertex[vertex]) {
      visit(edges[edge], edges[edge].get_opposite(vertex));
    }
  }

  // Extends `reached` by a breadth-first search. try_enter(edge, vertex) must accept each vertex at most once.
  template <typename Predicate>
  std::vector<Index> search_vertices(std::vector<Index> reached, Predicate try_enter) const {
    for (std::size_t next = 0; next < reached.size(); ++next) {
      visit_edges(reached[next], [&](const Edge& edge, Index neighbor) {
        if (try_enter(edge, neighbor)) {
          reached.push_back(neighbor);
        }
      });
    }
    return reached;
  }

  // Network::nodes, then one star point per three-winding transformer, which has the transformer's ID.
  std::vector<Node> vertices;
  Index node_count = 0;
  // A link of a per-phase network may join only some conductors, so it stays a branch.
  bool merges_links = true;
  std::vector<Edge> edges;
  std::vector<LineModel> lines;
  // Holds only the generic branches and the transformers. Their statuses and taps are those of `edges`.
  Network nameplates;
  // Their `node` and `object` members index the vectors of this graph. Sensors are in the order of Network::sensors.
  std::vector<PlanAppliance> appliances;
  std::vector<PlanSensor> sensors;
  std::vector<bool> is_sensor_excluded;
  // By Component: the index of its first edge or appliance.
  std::array<Index, static_cast<std::size_t>(Component::kSymVoltageSensor)> component_offsets{};

  IndexGroups edges_by_vertex;
  IndexGroups appliances_by_vertex;
  IndexGroups sensors_by_vertex;
  IndexGroups sensors_by_edge;
  IndexGroups sensors_by_appliance;
};

}  // namespace gridse::grid
