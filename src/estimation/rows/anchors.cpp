#include "estimation/rows/anchors.h"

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

}  // namespace gridse::estimation
