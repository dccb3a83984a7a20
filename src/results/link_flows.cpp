#include "results/link_flows.h"

#include <Eigen/SparseCholesky>

namespace gridse::results {

// With unit impedances, the flows are the differences of the potentials x that solve L x = surplus, where L is the
// Laplacian of the links. Grounding one node per bus makes L regular, and draws nothing since a bus's surplus is 0.
std::vector<OptionalComplex> compute_link_powers(const grid::ZonePlan& plan, const ZoneState& state) {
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

  Eigen::MatrixX2d surpluses = Eigen::MatrixX2d::Zero(node_count, 2);
  std::vector<bool> is_bus_determined(plan.buses.size(), true);
  for (Index node = 0; node < node_count; ++node) {
    OptionalComplex surplus = state.node_injections[node];
    add_term(surplus, state.node_outflows[node], -1);
    if (surplus) {
      surpluses.row(node) << surplus->real(), surplus->imag();
    } else {
      is_bus_determined[plan.nodes[node].bus] = false;
    }
  }
  const Eigen::MatrixX2d potentials = Eigen::SimplicialLDLT<Eigen::SparseMatrix<double>>(laplacian).solve(surpluses);

  std::vector<OptionalComplex> powers(plan.merged_links.size());
  for (Index link = 0; link < powers.size(); ++link) {
    const auto [from, to] = plan.merged_links[link].nodes;
    if (is_bus_determined[plan.nodes[from].bus]) {
      powers[link] = Complex(potentials(from, 0) - potentials(to, 0), potentials(from, 1) - potentials(to, 1));
    }
  }
  return powers;
}

}  // namespace gridse::results
