#include "study/base_case.h"

#include <Eigen/QR>

#include "common/disjoint_sets.h"
#include "power_flow/complex_math.h"
#include "power_flow/flows.h"
#include "results/bus_values.h"
#include "study/estimated_state.h"
#include "study/model_errors.h"
#include "study/shared_injections.h"

namespace gridse::study {
namespace {

using grid::Component;
using power_flow::Circuit;
using power_flow::compute_voltage;
using power_flow::ElementRange;
using power_flow::kGroundIndex;
using power_flow::Port;

bool is_known(Complex value) { return !std::isnan(std::norm(value)); }

std::vector<ElementRange>& get_sources(Circuit& circuit) {
  return circuit.elements[static_cast<std::size_t>(Component::kSource)];
}

// Returns the power at the rated voltage of a load whose current is known.
Complex compute_rated_power(const BaseCase& base, const power_flow::Load& load) {
  const Complex voltage = compute_voltage(base.circuit.ports[load.port].conductors, base.state.voltages);
  const Complex power = voltage * std::conj(base.state.currents[load.port]) * base.circuit.get_base_power();
  return (load.is_generator ? -power : power) / power_flow::compute_power_ratio(load.type, load.rated_voltage, voltage);
}

void set_load_powers(BaseCase& base) {
  for (const power_flow::Load& load : base.circuit.loads) {
    const Complex estimated_power = load.is_supplied ? compute_rated_power(base, load) : Complex(NAN);
    const Complex power = is_known(estimated_power) ? estimated_power : load.specified_power;
    base.priors.powers[base.inputs.powers.size()].has_estimate = is_known(estimated_power);
    base.inputs.powers.push_back(is_known(power) || !load.is_supplied ? power : 0);
  }
}

// Returns the circuit that determines the other conductors if those with a known phasor are fixed.
Circuit make_remaining_circuit(const BaseCase& base) {
  Circuit circuit = base.circuit;
  const std::vector<Index> islands = find_islands(circuit);
  std::vector<bool> is_fixed(islands.size());
  std::vector<bool> has_fixed_conductor(islands.size());
  for (Index conductor = 0; conductor < islands.size(); ++conductor) {
    if (!is_known(base.state.voltages[conductor]) || base.state.hides_angle[conductor]) continue;
    circuit.fixed_conductors.push_back(conductor);
    is_fixed[conductor] = has_fixed_conductor[islands[conductor]] = true;
  }
  const auto has_fixed_voltage = [&](const Port& port) {
    return std::ranges::all_of(port.conductors, [&](Index index) { return index == kGroundIndex || is_fixed[index]; });
  };
  for (std::vector<ElementRange>& ranges : circuit.elements) {
    for (ElementRange& range : ranges) {
      if (std::ranges::all_of(circuit.get_ports(range), has_fixed_voltage)) range.port_count = 0;
    }
  }
  for (power_flow::Load& load : circuit.loads) {
    load.is_supplied = load.is_supplied && !has_fixed_voltage(circuit.ports[load.port]);
  }
  // The specified voltage of a source would contradict the estimated ones of its island.
  for (ElementRange& range : get_sources(circuit)) {
    if (range.port_count > 0 && has_fixed_conductor[islands[circuit.ports[range.first_port].conductors[0]]]) {
      range.port_count = 0;
    }
  }
  return circuit;
}

// Returns voltages that fit the model wherever the estimate has no phasor.
std::vector<Complex> solve_remaining_voltages(const power_flow::Solver& solver, const BaseCase& base) {
  power_flow::Inputs inputs{.powers = base.inputs.powers};
  for (const Index conductor : solver.get_circuit().fixed_conductors) {
    inputs.fixed_voltages.push_back(base.state.voltages[conductor]);
  }
  std::optional<std::vector<Complex>> voltages = solver.find_voltages(inputs, kMaxIterationCount);
  if (!voltages) {
    throw StudyError("the power flow of the buses without an estimate does not converge with their specified powers");
  }
  return *std::move(voltages);
}

// An estimated magnitude stays, and an angle in an arbitrary frame is replaced.
void merge_voltages(std::span<const Complex> solved_voltages, BaseCase& base) {
  std::vector<Complex> rotations(solved_voltages.size(), 1);
  for (Index conductor = 0; conductor < solved_voltages.size(); ++conductor) {
    Complex& voltage = base.state.voltages[conductor];
    if (!is_known(voltage)) {
      voltage = solved_voltages[conductor];
    } else if (base.state.hides_angle[conductor]) {
      rotations[conductor] = std::polar(1.0, std::arg(solved_voltages[conductor]) - std::arg(voltage));
      voltage *= rotations[conductor];
    }
  }
  for (Index port = 0; port < base.circuit.ports.size(); ++port) {
    const Index conductor = base.circuit.ports[port].conductors[0];
    if (conductor != kGroundIndex) base.state.currents[port] *= rotations[conductor];
  }
}

// A source supplies what the other elements draw.
void complete_source_currents(BaseCase& base) {
  std::vector<Complex>& currents = base.state.currents;
  std::vector<Complex> outflows(base.circuit.get_conductor_count());
  std::vector<Index> unknown_ports;
  for (Index port = 0; port < currents.size(); ++port) {
    const Index conductor = base.circuit.ports[port].conductors[0];
    if (!is_known(currents[port])) {
      unknown_ports.push_back(port);
    } else if (conductor != kGroundIndex) {
      outflows[conductor] += currents[port];
    }
  }
  for (const Index port : unknown_ports) {
    currents[port] = -std::exchange(outflows[base.circuit.ports[port].conductors[0]], 0);
  }
}

void complete_currents(const power_flow::Solver& solver, std::span<const Complex> solved_voltages, BaseCase& base) {
  const Circuit& circuit = base.circuit;
  std::vector<Complex>& currents = base.state.currents;
  power_flow::visit_linear_elements(circuit, [&](grid::ElementLocation element) {
    const ElementRange& range = circuit.get_range(element);
    for (Index row = 0; element.component != Component::kSource && row < range.port_count; ++row) {
      Complex& current = currents[range.first_port + row];
      if (!is_known(current)) current = power_flow::compute_model_current(circuit, range, row, solved_voltages);
    }
  });
  for (Index index = 0; index < circuit.loads.size(); ++index) {
    const power_flow::Load& load = circuit.loads[index];
    const Complex voltage = compute_voltage(circuit.ports[load.port].conductors, base.state.voltages);
    const Complex rated_power = load.is_generator ? -base.inputs.powers[index] : base.inputs.powers[index];
    // `solver` has the impedance of a backfed load, but not every supplied one.
    const Complex power = load.is_supplied
                              ? rated_power * power_flow::compute_power_ratio(load.type, load.rated_voltage, voltage)
                              : solver.compute_consumed_power(index, 0, voltage);
    currents[load.port] = power_flow::convert_to_current(power / circuit.get_base_power(), voltage);
  }
  for (const auto [from, to] : circuit.ties) currents[from] = currents[to] = 0;
  complete_source_currents(base);
  power_flow::add_tie_currents(circuit, currents);
}

// Sets the voltage behind each source's impedance.
void estimate_source_voltages(BaseCase& base) {
  Circuit& circuit = base.circuit;
  for (Index source = 0; source < circuit.source_voltages.size(); ++source) {
    if (!base.network.sources[source].status) continue;
    const ElementRange& range = get_sources(circuit)[source];
    const Eigen::Map<const Eigen::Matrix<Complex, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>> admittance(
        &circuit.admittances[range.first_value], range.port_count, range.port_count);
    const Eigen::VectorXcd drops = admittance.householderQr().solve(
        Eigen::Map<const Eigen::VectorXcd>(&base.state.currents[range.first_port], range.port_count));
    for (Index row = 0; const Port& port : circuit.get_ports(range)) {
      circuit.source_voltages[source][row] = compute_voltage(port.conductors, base.state.voltages) - drops[row];
      ++row;
    }
  }
}

// Constant powers permit several solutions, and the iteration finds only a stable one. The estimate can be another, as
// in a deep sag or with generators that hold their voltage. A study would report the difference as a change.
void withhold_diverged_buses(BaseCase& base) {
  constexpr double kMaxDifferencePu = 0.002;
  const std::optional<std::vector<Complex>> voltages = base.solver->find_voltages(base.inputs, kMaxIterationCount);
  std::set<Index> nodes;
  for (Index conductor = 0; voltages && conductor < base.buses.size(); ++conductor) {
    estimation::BusEstimate& bus = base.buses[conductor];
    if (base.circuit.is_energized[conductor] && results::has_magnitude(bus) &&
        std::abs(power_flow::compute_magnitude((*voltages)[conductor]) - bus.u_pu) > kMaxDifferencePu) {
      bus = {.status = estimation::BusStatus::kUnobservable, .reason = estimation::StatusReason::kDiverged};
      nodes.insert(conductor / base.circuit.phase_count);
    }
  }
  base.diverged_node_count = nodes.size();
}

}  // namespace

BaseCase build_base_case(grid::Network network, const grid::ElementIndex& index, std::span<const EstimatedZone> zones,
                         const grid::Tolerances& tolerances) {
  BaseCase base;
  base.network = std::move(network);
  apply_shunt_statuses(zones, index, base.network);
  apply_tap_offsets(zones, index, base);
  base.circuit = power_flow::build_circuit(base.network, index);
  set_estimated_state(zones, index, base);
  base.priors = collect_priors(zones, index, base.circuit, tolerances);
  divide_shared_injections(zones, index, base);
  set_load_powers(base);
  const power_flow::Solver solver(make_remaining_circuit(base));
  const std::vector<Complex> solved_voltages = solve_remaining_voltages(solver, base);
  merge_voltages(solved_voltages, base);
  complete_currents(solver, solved_voltages, base);
  estimate_source_voltages(base);
  Circuit circuit = base.circuit;
  add_model_errors(base, circuit);
  base.solver = std::make_shared<const power_flow::Solver>(std::move(circuit));
  withhold_diverged_buses(base);
  return base;
}

std::vector<Index> find_islands(const Circuit& circuit) {
  DisjointSets sets(circuit.get_conductor_count());
  for (const std::vector<ElementRange>& ranges : circuit.elements) {
    for (const ElementRange& range : ranges) {
      std::optional<Index> first_conductor;
      for (const Port& port : circuit.get_ports(range)) {
        if (!port.is_closed || port.conductors[0] == kGroundIndex) continue;
        first_conductor = first_conductor.value_or(port.conductors[0]);
        sets.merge_sets(*first_conductor, port.conductors[0]);
      }
    }
  }
  std::vector<Index> islands(circuit.get_conductor_count());
  for (Index conductor = 0; conductor < islands.size(); ++conductor) islands[conductor] = sets.find_root(conductor);
  return islands;
}

}  // namespace gridse::study
