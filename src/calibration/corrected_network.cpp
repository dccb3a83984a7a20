#include "calibration/corrected_network.h"

#include "grid/planning/branch_model.h"

namespace gridse::calibration {
namespace {

template <typename Branch>
void scale_impedance(const grid::BranchCorrection& correction, double resistance, Branch& branch) {
  const Complex impedance = Complex(branch.r1, branch.x1) * (1.0 + Complex(correction.impedance_error));
  // A change of the angle must not make a resistance negative.
  branch.r1 = branch.r1 * impedance.real() > 0 ? impedance.real() * (1 + resistance) : 0;
  branch.x1 = impedance.imag();
}

void correct_transformer(const grid::BranchCorrection& correction, const grid::BranchModel& model, double u_rated_from,
                         double u_rated_to, grid::Transformer& transformer) {
  const auto [lowest, highest] = std::minmax(transformer.tap_min, transformer.tap_max);
  const int position = std::clamp(transformer.tap_pos.value_or(transformer.tap_nom), lowest, highest);
  if (correction.tap_offset != 0) transformer.tap_pos = std::clamp(position + correction.tap_offset, lowest, highest);
  const grid::BranchModel moved = grid::compute_transformer_model(transformer, u_rated_from, u_rated_to);
  const double ratio_factor = std::abs(model.ratio / moved.ratio) * (1 + (correction.tap_offset * model.tap_step)) *
                              (1.0 + correction.ratio_error);
  transformer.u1 *= ratio_factor;
  if (transformer.tap_side == 0) transformer.tap_size *= ratio_factor;

  const Complex impedance = (1.0 + Complex(correction.impedance_error)) / model.series_admittance;
  const Complex moved_impedance = 1.0 / moved.series_admittance;
  const double uk_factor = std::abs(impedance / moved_impedance);
  const double pk_factor = moved_impedance.real() > 0 ? std::max(impedance.real() / moved_impedance.real(), 0.0) : 1;
  transformer.uk *= uk_factor;
  transformer.pk *= pk_factor;
  for (std::optional<double>* const uk : {&transformer.uk_min, &transformer.uk_max}) {
    if (*uk) **uk *= uk_factor;
  }
  for (std::optional<double>* const pk : {&transformer.pk_min, &transformer.pk_max}) {
    if (*pk) **pk *= pk_factor;
  }
}

}  // namespace

grid::Network correct_network(const Calibration& calibration, grid::Network network, double resistance) {
  const grid::ElementIndex index(network);
  const auto get_u_rated = [&](Id node_id) { return network.nodes[index.get_element(node_id).index].u_rated; };
  const auto find_correction = [&](Id id, const grid::BranchModel& model) {
    const auto entries = find_entries(calibration.branches, id);
    return entries.empty() ? std::nullopt
                           : adapt_correction(entries[0], 1.0 / model.series_admittance, model.ratio, model.tap_step);
  };
  for (grid::Line& line : network.lines) {
    const grid::BranchModel model = grid::compute_line_model(line, get_u_rated(line.to_node), network.frequency_hz);
    scale_impedance(find_correction(line.id, model).value_or(grid::BranchCorrection()), resistance, line);
  }
  for (grid::GenericBranch& branch : network.generic_branches) {
    const grid::BranchModel model = grid::compute_generic_branch_model(branch, get_u_rated(branch.to_node));
    const grid::BranchCorrection correction = find_correction(branch.id, model).value_or(grid::BranchCorrection());
    scale_impedance(correction, model.ratio == 1.0 ? resistance : 0, branch);
    branch.k *= 1.0 + correction.ratio_error;
  }
  for (grid::Transformer& transformer : network.transformers) {
    const double u_rated_from = get_u_rated(transformer.from_node);
    const double u_rated_to = get_u_rated(transformer.to_node);
    const grid::BranchModel model = grid::compute_transformer_model(transformer, u_rated_from, u_rated_to);
    if (const auto correction = find_correction(transformer.id, model))
      correct_transformer(*correction, model, u_rated_from, u_rated_to, transformer);
  }
  for (grid::Shunt& shunt : network.shunts) {
    for (const ShuntEntry& entry : find_entries(calibration.shunts, shunt.id)) shunt.status = entry.is_connected;
  }
  std::optional<double>& fixed_resistance = network.tolerances[static_cast<std::size_t>(grid::Tolerance::kResistance)];
  if (fixed_resistance) *fixed_resistance -= resistance;
  return network;
}

}  // namespace gridse::calibration
