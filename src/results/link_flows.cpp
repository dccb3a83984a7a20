#include "results/link_flows.h"

#include <Eigen/SparseCholesky>

namespace gridse::results {

// With unit impedances, the flows are the differences of the potentials x that solve L x = surplus, where L is the
// Laplacian of the links. Grounding one node per bus makes L regular, and draws nothing since a bus's surplus is 0.
std::vector<OptionalComplex> compute_link_powers(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                                                 const ZoneState& state) {
  if (plan.merged_links.empty()) {
    return {};
  }
  // Only owned nodes take part: the zone lacks the links of its overlap, whose nodes would make L singular.
  const auto node_count = static_cast<Index>(state.node_injections.size());
  std::vector<Eigen::Triplet<double>> entries;
  for (Index node = 0; node < node_count; ++node) {
    if (node == 0 || plan.nodes[node - 1].bus != plan.nodes[node].bus) {
      entries.emplace_back(node, node, 1);
    }
  }
  for (const grid::MergedLink& link : plan.merged_links) {
    const auto [from, to] = link.nodes;
    entries.emplace_back(from, from, 1);
    entries.emplace_back(to, to, 1);
    entries.emplace_back(from, to, -1);
    entries.emplace_back(to, from, -1);
  }
  Eigen::SparseMatrix<double> laplacian(node_count, node_count);
  laplacian.setFromTriplets(entries.begin(), entries.end());

  // The third column has an arbitrary surplus at each node whose injection is unknown. A link whose flow depends on it
  // is undetermined. The last such node of a bus takes the remainder of each column.
  Eigen::MatrixX3d surpluses = Eigen::MatrixX3d::Zero(node_count, 3);
  Eigen::MatrixX3d bus_surpluses = Eigen::MatrixX3d::Zero(std::ssize(plan.buses), 3);
  std::vector<std::optional<Index>> slack_nodes(plan.buses.size());
  std::vector<bool> is_bus_determined(plan.buses.size(), true);
  for (Index node = 0; node < node_count; ++node) {
    const Index bus = plan.nodes[node].bus;
    if (!state.node_outflows[node] || (result.has_link_flows_from_shares && !state.node_injections[node])) {
      is_bus_determined[bus] = false;
    } else if (state.node_injections[node]) {
      const Complex surplus = *state.node_injections[node] - *state.node_outflows[node];
      surpluses.row(node) << surplus.real(), surplus.imag(), 0;
    } else {
      surpluses(node, 2) = 2 + std::sin(node);
      slack_nodes[bus] = node;
    }
    bus_surpluses.row(bus) += surpluses.row(node);
  }
  for (Index bus = 0; bus < slack_nodes.size(); ++bus) {
    if (slack_nodes[bus]) {
      surpluses.row(*slack_nodes[bus]) -= bus_surpluses.row(bus);
    }
  }
  const Eigen::MatrixX3d potentials = Eigen::SimplicialLDLT<Eigen::SparseMatrix<double>>(laplacian).solve(surpluses);

  constexpr double kRoundingError = 1e-9;
  std::vector<OptionalComplex> powers(plan.merged_links.size());
  for (Index link = 0; link < powers.size(); ++link) {
    const auto [from, to] = plan.merged_links[link].nodes;
    const Eigen::RowVector3d flow = potentials.row(from) - potentials.row(to);
    if (is_bus_determined[plan.nodes[from].bus] && std::abs(flow[2]) < kRoundingError) {
      powers[link] = Complex(flow[0], flow[1]);
    }
  }
  return powers;
}

}  // namespace gridse::results
