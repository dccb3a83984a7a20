#include "synthetic/generator/power_flow.h"

#include <fmt/format.h>

#include <boost/range/algorithm_ext/push_back.hpp>
#include <stdexcept>

#include "grid/conductor_model.h"
#include "synthetic/generator/model_errors.h"
#include "synthetic/numerics/portable_math.h"

namespace gridse::synthetic {
namespace {

constexpr int kMaxIterationCount = 200;
// A resistive line has a solution up to a first-order voltage drop of 0.25 pu.
constexpr std::array kSheddingLimitsPu{0.2, 0.1, 0.0};
constexpr double kSheddingFactor = 0.8;
constexpr int kMaxSheddingStepCount = 40;

}  // namespace

PowerFlow::PowerFlow(const grid::Network& network, const grid::ElementIndex& index,
                     std::span<const BorderGenerator> border_generators)
    : network_(network), index_(index), border_generators_(border_generators), solver_(make_solver(network)) {}

power_flow::Solver PowerFlow::make_solver(const grid::Network& network) const {
  std::vector<Index> border_nodes;
  for (const BorderGenerator& border : border_generators_) {
    border_nodes.push_back(index_.get_element(network.sym_generators[border.generator].node).index);
  }
  return power_flow::Solver(power_flow::build_circuit(network, index_, border_nodes));
}

void PowerFlow::set_topology(const grid::TopologyChange& deviation) {
  if (deviation == deviation_) return;
  grid::Network network = copy_equipment(network_);
  for (const grid::ElementChange& change : deviation) grid::apply_topology_change({change}, index_, network);
  solver_ = make_solver(network);
  deviation_ = deviation;
}

std::vector<Complex> PowerFlow::compute_voltages(const OperatingPoint& point) const {
  if (std::optional<std::vector<Complex>> voltages = find_voltages(point)) return std::move(*voltages);
  throw std::runtime_error(fmt::format("the power flow did not converge in {} iterations", kMaxIterationCount));
}

std::vector<Complex> PowerFlow::solve_with_load_shedding(OperatingPoint& point) const {
  for (const double max_change_pu : kSheddingLimitsPu) {
    if (std::optional<std::vector<Complex>> voltages = find_voltages(point)) return std::move(*voltages);
    shed_load(max_change_pu, point);
  }
  return compute_voltages(point);
}

void PowerFlow::shed_load(double max_change_pu, OperatingPoint& point) const {
  const power_flow::Circuit& circuit = solver_.get_circuit();
  bool has_shed = true;
  for (int step = 0; has_shed && step < kMaxSheddingStepCount; ++step) {
    has_shed = false;
    const auto [before, after] = solver_.compute_first_step(make_inputs(point));
    for (Index load = 0; load < circuit.loads.size(); ++load) {
      const std::array<Index, 2>& conductors = circuit.ports[circuit.loads[load].port].conductors;
      const Complex change =
          power_flow::compute_voltage(conductors, after) - power_flow::compute_voltage(conductors, before);
      if (compute_magnitude(change) <= max_change_pu) continue;
      get_leg_power(point, load) *= kSheddingFactor;
      has_shed = true;
    }
  }
}

power_flow::Inputs PowerFlow::make_inputs(const OperatingPoint& point) const {
  power_flow::Inputs inputs{point.load_powers};
  boost::push_back(inputs.powers, point.generator_powers);
  for (const BorderGenerator& border : border_generators_) {
    for (Index phase = 0; phase < solver_.get_circuit().phase_count; ++phase) {
      inputs.fixed_voltages.push_back(border.nominal_voltage * point.border_voltage_factor *
                                      grid::get_phase_rotation(phase));
    }
  }
  return inputs;
}

std::optional<std::vector<Complex>> PowerFlow::find_voltages(const OperatingPoint& point) const {
  std::optional<std::vector<Complex>> voltages = solver_.find_voltages(make_inputs(point), kMaxIterationCount);
  if (!voltages) return std::nullopt;
  const Complex rotation = make_unit_phasor(point.source_angle);
  for (Complex& voltage : *voltages) voltage *= rotation;
  return voltages;
}

void PowerFlow::derive_border_powers(std::span<const Complex> voltages, OperatingPoint& point) const {
  const power_flow::Circuit& circuit = solver_.get_circuit();
  for (const BorderGenerator& border : border_generators_) {
    const power_flow::ElementRange& legs = circuit.get_range({grid::Component::kSymGenerator, border.generator});
    for (Index phase = 0; phase < circuit.phase_count; ++phase) {
      const Complex current =
          solver_.compute_current({grid::Component::kLine, border.line}, circuit.phase_count + phase, 1, voltages);
      get_leg_power(point, legs.first_value + phase) =
          power_flow::compute_voltage(circuit.get_ports(legs)[phase].conductors, voltages) * std::conj(current) *
          circuit.get_base_power();
    }
  }
}

PowerFlow::Branch PowerFlow::get_branch(grid::ElementLocation element) const {
  const std::span<const power_flow::Port> ports =
      solver_.get_circuit().get_ports(solver_.get_circuit().get_range(element));
  return {&solver_, element, {ports[0].conductors[0], ports[1].conductors[0]}};
}

}  // namespace gridse::synthetic
