#include "study/fitted_network.h"

#include "grid/planning/branch_model.h"

namespace gridse::study {
namespace {

// The relative change of an impedance beyond which it only fits the rounding of a tiny current or voltage drop.
constexpr double kMaxImpedanceChange = 0.5;

// In the terms of grid/planning/branch_model.h.
struct BranchState {
  Complex from_voltage;
  Complex to_voltage;
  Complex series_current;  // toward the to end
};

class NetworkFitter {
 public:
  NetworkFitter(const BaseCase& base, const grid::ElementIndex& index) : base_(base), index_(index) {}

  void fit_element(grid::ElementLocation location, grid::Line& line) const {
    const grid::BranchModel model =
        grid::compute_line_model(line, get_rated_voltage(line.to_node), base_.network.frequency_hz);
    const std::optional<BranchState> state = get_state(location, model);
    if (!state || state->series_current == 0.0) return;
    const Complex factor = (state->from_voltage - state->to_voltage) / state->series_current * model.series_admittance;
    const Complex impedance = Complex(line.r1, line.x1) * factor;
    if (std::abs(factor - 1.0) > kMaxImpedanceChange || impedance.real() * line.r1 < 0) return;
    line.r1 = impedance.real();
    line.x1 = impedance.imag();
  }

  void fit_element(grid::ElementLocation location, grid::GenericBranch& branch) const {
    const Complex factor =
        compute_ratio_factor(location, grid::compute_generic_branch_model(branch, get_rated_voltage(branch.to_node)));
    branch.k *= std::abs(factor);
    branch.theta += std::arg(factor);
  }

  void fit_element(grid::ElementLocation location, grid::Transformer& transformer) const {
    const double factor = std::abs(compute_ratio_factor(
        location, grid::compute_transformer_model(transformer, get_rated_voltage(transformer.from_node),
                                                  get_rated_voltage(transformer.to_node))));
    transformer.u1 *= factor;
    if (transformer.tap_side == 0) transformer.tap_size *= factor;
  }

  void fit_element(grid::ElementLocation location, grid::Shunt& shunt) const {
    const Index port = base_.circuit.get_range(location).first_port;
    const Complex voltage = get_voltage(port);
    if (voltage == 0.0) return;
    const Complex admittance =
        base_.state.currents[port] / voltage / grid::compute_base_impedance(get_rated_voltage(shunt.node));
    shunt.g1 = admittance.real();
    shunt.b1 = admittance.imag();
  }

  void fit_element(grid::ElementLocation location, grid::Source& source) const {
    if (!source.status) return;
    const Complex voltage = base_.circuit.source_voltages[location.index][0];
    source.u_ref = std::abs(voltage);
    source.u_ref_angle = std::arg(voltage);
  }

  void fit_element(grid::ElementLocation location, grid::SymLoadOrGenerator& appliance) const {
    const Complex power = get_power(location);
    appliance.p_specified = power.real();
    appliance.q_specified = power.imag();
  }

  void fit_element(grid::ElementLocation location, grid::AsymLoadOrGenerator& appliance) const {
    const Complex power = get_power(location) / double{grid::kPhaseCount};
    appliance.p_specified.fill(power.real());
    appliance.q_specified.fill(power.imag());
  }

  // Nodes and links have no errors. The attributes of the other branches cannot express theirs.
  template <typename Element>
  void fit_element(grid::ElementLocation /*location*/, Element& /*element*/) const {}

 private:
  [[nodiscard]] double get_rated_voltage(Id node) const {
    return base_.network.nodes[index_.get_element(node).index].u_rated;
  }

  [[nodiscard]] Complex get_voltage(Index port) const {
    return power_flow::compute_voltage(base_.circuit.ports[port].conductors, base_.state.voltages);
  }

  [[nodiscard]] Complex get_power(grid::ElementLocation location) const {
    const Complex power = base_.inputs.powers[base_.circuit.get_range(location).first_value];
    return std::isfinite(std::norm(power)) ? power : 0;
  }

  // Empty unless the branch is closed and energized.
  [[nodiscard]] std::optional<BranchState> get_state(grid::ElementLocation location,
                                                     const grid::BranchModel& model) const {
    const power_flow::ElementRange& range = base_.circuit.get_range(location);
    const Complex to_voltage = get_voltage(range.first_port + 1);
    if (to_voltage == 0.0 || !std::ranges::all_of(base_.circuit.get_ports(range), &power_flow::Port::is_closed)) {
      return std::nullopt;
    }
    return BranchState{get_voltage(range.first_port), to_voltage,
                       (0.5 * model.shunt_admittance * to_voltage) - base_.state.currents[range.first_port + 1]};
  }

  [[nodiscard]] Complex compute_ratio_factor(grid::ElementLocation location, const grid::BranchModel& model) const {
    const std::optional<BranchState> state = get_state(location, model);
    if (!state) return 1;
    return state->from_voltage / (state->to_voltage + (state->series_current / model.series_admittance)) / model.ratio;
  }

  const BaseCase& base_;
  const grid::ElementIndex& index_;
};

}  // namespace

grid::Network fit_network(const BaseCase& base, const grid::ElementIndex& index) {
  if (base.network.is_three_phase) throw StudyError("only a balanced estimate has a fitted network");
  const NetworkFitter fitter(base, index);
  grid::Network network = base.network;
  grid::visit_equipment(network, [&](grid::Component component, auto& elements) {
    for (Index number = 0; number < elements.size(); ++number)
      fitter.fit_element({component, number}, elements[number]);
  });
  return network;
}

}  // namespace gridse::study
