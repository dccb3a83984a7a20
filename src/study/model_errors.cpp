#include "study/model_errors.h"

#include <Eigen/QR>
#include <numeric>

namespace gridse::study {
namespace {

using power_flow::Circuit;
using power_flow::compute_voltage;
using power_flow::ElementRange;
using power_flow::kGroundIndex;
using power_flow::Port;

// The squared voltage below which a quotient of current and voltage would be one of rounding errors.
constexpr double kMinVoltageNorm = 1e-12;

auto map_admittance(const Circuit& circuit, const ElementRange& range) {
  return Eigen::Map<const Eigen::Matrix<Complex, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>>(
      &circuit.admittances[range.first_value], range.port_count, range.port_count);
}

// Returns the currents into the element's ports beyond those of its model in `circuit`. They are those of errors of the
// voltages beyond its first terminal, so they follow a new tap position. Otherwise the large ones of a regulator would
// no longer conserve power.
Eigen::VectorXcd compute_residuals(const BaseCase& base, const ElementRange& range, const Circuit& circuit) {
  Eigen::VectorXcd residuals(range.port_count);
  for (Index row = 0; row < range.port_count; ++row) {
    residuals[row] = base.state.currents[range.first_port + row] -
                     power_flow::compute_model_current(base.circuit, range, row, base.state.voltages);
  }
  const auto base_admittance = map_admittance(base.circuit, range);
  const auto admittance = map_admittance(circuit, range);
  if (admittance == base_admittance) return residuals;
  Eigen::MatrixXcd columns = base_admittance;
  for (Index column = 0; const Port& port : circuit.get_ports(range)) {
    if (port.terminal == 0) columns.col(column).setZero();
    ++column;
  }
  const Eigen::VectorXcd voltage_errors = columns.completeOrthogonalDecomposition().solve(residuals);
  return residuals + ((admittance - base_admittance) * voltage_errors);
}

// Adds r U^H / |U|^2 to the matrix, which is the smallest change that gives the further currents r at the voltages U.
// In a branch that is a series voltage, as from an error of its ratio.
void add_element_error(const BaseCase& base, const ElementRange& range, Circuit& circuit) {
  const std::span<const Port> ports = base.circuit.get_ports(range);
  double voltage_norm = 0;
  for (const Port& port : ports) {
    voltage_norm += port.is_closed ? std::norm(compute_voltage(port.conductors, base.state.voltages)) : 0;
  }
  if (voltage_norm < kMinVoltageNorm) return;
  const Eigen::VectorXcd residuals = compute_residuals(base, range, circuit);
  for (Index row = 0; row < ports.size(); ++row) {
    for (Index column = 0; column < ports.size(); ++column) {
      if (!ports[column].is_closed) continue;
      circuit.admittances[range.first_value + (row * range.port_count) + column] +=
          residuals[row] * std::conj(compute_voltage(ports[column].conductors, base.state.voltages)) / voltage_norm;
    }
  }
}

// The estimated currents at a conductor need not add up to 0: they are rounded, and those into a part without an
// estimate come from specified powers. A shunt takes the remainder.
void add_conductor_errors(const BaseCase& base, Circuit& circuit) {
  std::vector<Complex> remainders(base.circuit.get_conductor_count());
  // Switching renumbers the neutrals and star points, but not the ports.
  std::vector<Index> new_conductors(remainders.size(), kGroundIndex);
  std::iota(new_conductors.begin(), new_conductors.begin() + std::ssize(base.buses), 0);
  for (Index index = 0; index < base.circuit.ports.size(); ++index) {
    const Port& port = base.circuit.ports[index];
    for (const Index end : {0, 1}) {
      if (port.conductors[end] == kGroundIndex) continue;
      remainders[port.conductors[end]] += (end == 0 ? -1.0 : 1.0) * base.state.currents[index];
      if (port.is_closed == circuit.ports[index].is_closed) {
        new_conductors[port.conductors[end]] = circuit.ports[index].conductors[end];
      }
    }
  }
  std::vector<ElementRange>& shunts = circuit.elements[static_cast<std::size_t>(grid::Component::kShunt)];
  for (Index conductor = 0; conductor < remainders.size(); ++conductor) {
    const Complex voltage = base.state.voltages[conductor];
    if (std::norm(voltage) < kMinVoltageNorm || new_conductors[conductor] == kGroundIndex) continue;
    shunts.push_back({.first_port = static_cast<Index>(circuit.ports.size()),
                      .port_count = 1,
                      .first_value = static_cast<Index>(circuit.admittances.size())});
    circuit.ports.push_back({.conductors = {new_conductors[conductor], kGroundIndex}});
    circuit.admittances.push_back(remainders[conductor] * std::conj(voltage) / std::norm(voltage));
  }
}

}  // namespace

bool is_switched(const Circuit& base_circuit, const Circuit& circuit, const ElementRange& range) {
  return !std::ranges::equal(base_circuit.get_ports(range), circuit.get_ports(range), {}, &Port::is_closed,
                             &Port::is_closed);
}

void add_model_errors(const BaseCase& base, Circuit& circuit) {
  power_flow::visit_linear_elements(base.circuit, [&](grid::ElementLocation element) {
    const ElementRange& range = base.circuit.get_range(element);
    if (element.component != grid::Component::kSource && !is_switched(base.circuit, circuit, range)) {
      add_element_error(base, range, circuit);
    }
  });
  add_conductor_errors(base, circuit);
}

}  // namespace gridse::study
