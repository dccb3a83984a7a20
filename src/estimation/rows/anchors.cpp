#include "estimation/rows/anchors.h"

#include "grid/couplings.h"

namespace gridse::estimation {
namespace {

// A distance is the sum of the impedances of those branches that lie between two borders of the feeder.
struct VertexSums {
  double length = 0;  // the distance from the parent
  // Of the subtree.
  bool has_border = false;
  double sensor_count = 0;
  double subtree_distance_sum = 0;
  // Over all sensors of the tree. The squares are relative to those of the root.
  double distance_sum = 0;
  double square_sum = 0;
};

std::vector<VertexSums> sum_subtrees(const grid::FeederPlan& plan, const FeederTree& tree,
                                     std::span<const Circuit> circuits) {
  std::vector<VertexSums> sums(tree.vertices.size());
  for (std::size_t zone = 0; zone < circuits.size(); ++zone) {
    for (const RowSource& row : circuits[zone].rows) {
      if (row.kind == RowKind::kVoltage && plan.zones[zone].buses[row.bus].scope != grid::BusScope::kSubstation)
        ++sums[tree.bus_vertices[zone][row.bus]].sensor_count;
    }
  }
  for (std::size_t index = sums.size(); index-- > 0;) {
    const FeederTree::Vertex& vertex = tree.vertices[index];
    if (vertex.parent == kNoIndex) continue;
    VertexSums& own = sums[index];
    VertexSums& parent = sums[vertex.parent];
    if (own.has_border || !vertex.is_owned) {
      own.length = compute_magnitude(vertex.impedance);
      parent.has_border = true;
    }
    parent.sensor_count += own.sensor_count;
    parent.subtree_distance_sum += own.subtree_distance_sum + (own.length * own.sensor_count);
  }
  return sums;
}

// Returns, by root, the owned vertex with the least sum of squared distances from the sensors, or kNoIndex if no flow
// through the tree turns a sensor against its first owned vertex.
std::vector<Index> find_centers(const FeederTree& tree, std::vector<VertexSums> sums) {
  std::vector<Index> centers(sums.size(), kNoIndex);
  for (Index index = 0; index < sums.size(); ++index) {
    const FeederTree::Vertex& vertex = tree.vertices[index];
    VertexSums& own = sums[index];
    const double total_count = sums[vertex.root].sensor_count;
    own.distance_sum = own.subtree_distance_sum;
    if (vertex.parent != kNoIndex) {
      const VertexSums& parent = sums[vertex.parent];
      const double inner_sum = own.subtree_distance_sum + (own.length * own.sensor_count);
      own.distance_sum = parent.distance_sum + (own.length * (total_count - (2 * own.sensor_count)));
      own.square_sum = parent.square_sum + (total_count * square(own.length)) +
                       (2 * own.length * (parent.distance_sum - (2 * inner_sum)));
    }
    Index& center = centers[vertex.root];
    if (vertex.is_owned && own.has_border && total_count > 0 &&
        (center == kNoIndex || own.square_sum < sums[center].square_sum))
      center = index;
  }
  return centers;
}

// Whether most coils and legs at the voltage level of the feeder's roots are between a phase and ground or a neutral.
bool is_loaded_to_ground(const grid::FeederPlan& plan, const FeederTree& tree) {
  int majority = 0;
  for (auto vertices = tree.bus_vertices.begin(); const grid::ZonePlan& zone : plan.zones) {
    const auto add_vote = [&](const grid::PlanTerms& terms) {
      if (terms.empty()) return;
      const FeederTree::Vertex& vertex = tree.vertices[(*vertices)[terms[0].index]];
      const auto is_phase = [&](const grid::PlanTerm& term) {
        return !zone.couplings->conductors[term.index].is_neutral;
      };
      if (vertex.section == vertex.root) majority += std::ranges::count_if(terms, is_phase) > 1 ? -1 : 1;
    };
    for (const grid::PlanLeg& leg : zone.couplings->legs) add_vote(leg.voltage);
    for (std::size_t index = 0; index < zone.branches.size(); ++index) {
      if (is_transformer(zone.branches[index])) std::ranges::for_each(zone.couplings->wires[index].coils, add_vote);
    }
    ++vertices;
  }
  return majority >= 0;
}

}  // namespace

void mark_anchors(const grid::FeederPlan& plan, const FeederTree& tree, std::span<Circuit> circuits) {
  const std::vector<Index> centers = find_centers(tree, sum_subtrees(plan, tree, circuits));
  for (std::size_t zone = 0; zone < circuits.size(); ++zone) {
    for (Index bus = 0; bus < plan.zones[zone].owned_bus_count; ++bus) {
      const Index vertex = tree.bus_vertices[zone][bus];
      if (const Index variable = circuits[zone].bus_variables[bus]; variable != kNoIndex)
        circuits[zone].variables[variable].is_anchor = centers[tree.vertices[vertex].root] == vertex;
    }
  }
}

void mark_phases(const grid::FeederPlan& plan, const FeederTree& tree, std::span<Circuit> circuits) {
  if (!is_loaded_to_ground(plan, tree)) return;
  std::vector<std::uint8_t> numbers(tree.vertices.size());
  for (std::size_t zone = 0; zone < circuits.size(); ++zone) {
    for (auto vertex = tree.bus_vertices[zone].begin();
         const grid::PlanConductor& conductor : plan.zones[zone].couplings->conductors)
      numbers[*vertex++] = conductor.is_neutral ? 0 : conductor.number;
  }
  for (std::size_t zone = 0; Circuit & circuit : circuits) {
    for (std::size_t index = 0; index < circuit.variables.size(); ++index) {
      if (circuit.variables[index].is_voltage())
        circuit.variables[index].phase =
            numbers[tree.vertices[tree.bus_vertices[zone][circuit.variable_buses[index]]].root];
    }
    for (const RowSource& row : circuit.rows) {
      const Term* const terms = &circuit.terms[row.first_term];
      if (row.kind == RowKind::kDrop)
        circuit.variables[terms[2].variable].phase = circuit.variables[terms[0].variable].phase;
    }
    ++zone;
  }
}

}  // namespace gridse::estimation
