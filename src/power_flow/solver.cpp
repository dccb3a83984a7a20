#include "power_flow/solver.h"

#include "common/disjoint_sets.h"
#include "power_flow/complex_math.h"

namespace gridse::power_flow {
namespace {

constexpr double kVoltageTolerance = 1e-11;
// Rounding errors keep the voltages to ground of an ungrounded island from reaching the tolerance. So steps below this
// are accepted once they have stopped shrinking for some iterations.
constexpr double kMaxRoundingStep = 1e-7;
constexpr int kStalledIterationCount = 10;

std::vector<Index> assign_variables(const Circuit& circuit) {
  const Index ground = circuit.get_conductor_count();
  DisjointSets sets(ground + 1);
  const auto get_vertex = [&](Index port) { return std::min(circuit.ports[port].conductors[0], ground); };
  for (const auto [from, to] : circuit.ties) sets.merge_sets(get_vertex(from), get_vertex(to));
  std::vector<Index> variables(ground);
  for (Index conductor = 0; conductor < ground; ++conductor) {
    const Index root = sets.find_root(conductor);
    variables[conductor] = root == sets.find_root(ground) ? kGroundIndex : root;
  }
  return variables;
}

double compute_step(std::span<const Complex> first, std::span<const Complex> second) {
  double largest_norm = 0;
  for (std::size_t index = 0; index < first.size(); ++index) {
    const double norm = std::norm(first[index] - second[index]);
    if (std::isnan(norm)) return norm;
    largest_norm = std::max(largest_norm, norm);
  }
  return std::sqrt(largest_norm);
}

}  // namespace

double compute_power_ratio(grid::LoadType type, double rated_voltage, Complex voltage) {
  if (type == grid::LoadType::kConstantPower) return 1;
  const double ratio = compute_magnitude(voltage) / rated_voltage;
  return type == grid::LoadType::kConstantCurrent ? ratio : ratio * ratio;
}

Complex compute_model_current(const Circuit& circuit, const ElementRange& range, Index row,
                              std::span<const Complex> voltages, std::span<const Complex> internal_voltages) {
  const std::span<const Port> ports = circuit.get_ports(range);
  Complex current;
  for (Index column = 0; column < ports.size(); ++column) {
    Complex voltage = compute_voltage(ports[column].conductors, voltages);
    if (!internal_voltages.empty()) voltage -= internal_voltages[column];
    current += circuit.get_admittance(range, row, column) * voltage;
  }
  return current;
}

Solver::Solver(Circuit circuit)
    : circuit_(std::move(circuit)),
      variables_(assign_variables(circuit_)),
      is_fixed_(variables_.size()),
      admittance_matrix_(variables_.size(), list_edges()),
      source_currents_(variables_.size()) {
  for (const Index conductor : circuit_.fixed_conductors) {
    if (is_fixed_[variables_[conductor]]) continue;  // A link joins it to another fixed conductor.
    is_fixed_[variables_[conductor]] = true;
    admittance_matrix_.add_to_entry(variables_[conductor], variables_[conductor], 1);
  }
  visit_linear_elements(circuit_, [this](grid::ElementLocation element) { add_element(element); });
  std::map<std::tuple<std::array<Index, 2>, grid::LoadType, double>, Index> sink_indices;
  for (const Load& load : circuit_.loads) add_load(load, sink_indices);
  admittance_matrix_.factorize_matrix();
}

std::array<Index, 2> Solver::get_variables(const Port& port) const {
  const auto get_variable = [this](Index index) { return index == kGroundIndex ? index : variables_[index]; };
  return {get_variable(port.conductors[0]), get_variable(port.conductors[1])};
}

std::vector<std::array<Index, 2>> Solver::list_edges() const {
  std::vector<std::array<Index, 2>> edges;
  std::vector<Index> clique;
  const auto add_clique = [&](std::span<const Port> ports) {
    clique.clear();
    for (const Port& port : ports)
      std::ranges::remove_copy(get_variables(port), std::back_inserter(clique), kGroundIndex);
    for (std::size_t second = 0; second < clique.size(); ++second) {
      for (std::size_t first = 0; first < second; ++first) edges.push_back({clique[first], clique[second]});
    }
  };
  visit_linear_elements(circuit_, [&](auto element) { add_clique(circuit_.get_ports(circuit_.get_range(element))); });
  for (const Load& load : circuit_.loads) add_clique(std::span(circuit_.ports).subspan(load.port, 1));
  return edges;
}

void Solver::add_admittance(const Port& row, const Port& column, Complex admittance) {
  const std::array<Index, 2> rows = get_variables(row);
  const std::array<Index, 2> columns = get_variables(column);
  for (const Index row_end : {0, 1}) {
    if (rows[row_end] == kGroundIndex || is_fixed_[rows[row_end]]) continue;
    for (const Index column_end : {0, 1}) {
      if (columns[column_end] == kGroundIndex) continue;
      admittance_matrix_.add_to_entry(rows[row_end], columns[column_end],
                                      row_end == column_end ? admittance : -admittance);
    }
  }
}

void Solver::add_element(grid::ElementLocation element) {
  const ElementRange& range = circuit_.get_range(element);
  const std::span<const Port> ports = circuit_.get_ports(range);
  for (Index row = 0; row < ports.size(); ++row) {
    for (Index column = 0; column < ports.size(); ++column) {
      const Complex admittance = circuit_.get_admittance(range, row, column);
      add_admittance(ports[row], ports[column], admittance);
      if (element.component != grid::Component::kSource) continue;
      inject_current(get_variables(ports[row]), admittance * circuit_.source_voltages[element.index][column],
                     source_currents_);
    }
  }
}

// An impedance has its own. Any other generator has that of a load of its size, which keeps Y passive.
Complex Solver::compute_rated_admittance(const Load& load) const {
  if (circuit_.phase_count == 1 || (load.is_generator && !load.is_supplied)) return 0;
  if (!std::isfinite(std::norm(load.specified_power))) return 0;
  const Complex power = load.is_generator ? -load.specified_power : load.specified_power;
  const bool is_exact = power.real() >= 0 || load.type == grid::LoadType::kConstantImpedance;
  return (is_exact ? std::conj(power) : compute_magnitude(power)) /
         (circuit_.get_base_power() * load.rated_voltage * load.rated_voltage);
}

void Solver::add_load(const Load& load,
                      std::map<std::tuple<std::array<Index, 2>, grid::LoadType, double>, Index>& indices) {
  const Port& port = circuit_.ports[load.port];
  const Complex admittance = compute_rated_admittance(load);
  add_admittance(port, port, admittance);
  Index& sink = load_sinks_.emplace_back();
  if (!load.is_supplied) return;
  const auto [entry, is_new] = indices.try_emplace({get_variables(port), load.type, load.rated_voltage}, sinks_.size());
  if (is_new) sinks_.push_back({get_variables(port), load.type, load.rated_voltage});
  sink = entry->second;
  sinks_[sink].admittance += admittance;
}

Solver::RightSide Solver::make_right_side(const Inputs& inputs) const {
  RightSide right_side{source_currents_, std::vector<Complex>(sinks_.size())};
  for (Index load = 0; load < circuit_.loads.size(); ++load) {
    if (!circuit_.loads[load].is_supplied) continue;
    const Complex power = inputs.powers[load] / circuit_.get_base_power();
    right_side.sink_powers[load_sinks_[load]] += circuit_.loads[load].is_generator ? -power : power;
  }
  for (Index index = 0; index < circuit_.fixed_conductors.size(); ++index) {
    right_side.at_no_load[variables_[circuit_.fixed_conductors[index]]] = inputs.fixed_voltages[index];
  }
  return right_side;
}

void Solver::inject_current(const std::array<Index, 2>& variables, Complex current,
                            std::vector<Complex>& currents) const {
  if (variables[0] != kGroundIndex && !is_fixed_[variables[0]]) currents[variables[0]] += current;
  if (variables[1] != kGroundIndex && !is_fixed_[variables[1]]) currents[variables[1]] -= current;
}

std::vector<Complex> Solver::iterate_voltages(const RightSide& right_side, std::span<const Complex> voltages) const {
  std::vector<Complex> currents = right_side.at_no_load;
  for (Index index = 0; index < sinks_.size(); ++index) {
    const Sink& sink = sinks_[index];
    const Complex voltage = compute_voltage(sink.variables, voltages);
    const Complex power = right_side.sink_powers[index] * compute_power_ratio(sink.type, sink.rated_voltage, voltage);
    inject_current(sink.variables, (sink.admittance * voltage) - convert_to_current(power, voltage), currents);
  }
  return admittance_matrix_.solve_system(currents);
}

std::vector<Complex> Solver::expand_variables(std::vector<Complex> voltages) const {
  for (Index conductor = 0; conductor < voltages.size(); ++conductor) {
    voltages[conductor] = compute_voltage({variables_[conductor], kGroundIndex}, voltages);
  }
  return voltages;
}

std::optional<std::vector<Complex>> Solver::find_voltages(const Inputs& inputs, int max_iteration_count) const {
  const RightSide right_side = make_right_side(inputs);
  std::vector<Complex> voltages = admittance_matrix_.solve_system(right_side.at_no_load);
  double smallest_step = std::numeric_limits<double>::infinity();
  int stalled_count = 0;
  for (int iteration = 0; iteration < max_iteration_count; ++iteration) {
    const std::vector<Complex> previous = std::exchange(voltages, iterate_voltages(right_side, voltages));
    const double step = compute_step(previous, voltages);
    stalled_count = step < smallest_step ? 0 : stalled_count + 1;
    smallest_step = std::min(smallest_step, step);
    if (step < (stalled_count < kStalledIterationCount ? kVoltageTolerance : kMaxRoundingStep)) {
      return expand_variables(std::move(voltages));
    }
  }
  return std::nullopt;
}

std::vector<Complex> Solver::refine_voltages(const Inputs& inputs, std::span<const Complex> injected_currents,
                                             std::vector<Complex> voltages, int iteration_count) const {
  RightSide right_side = make_right_side(inputs);
  for (Index conductor = 0; conductor < injected_currents.size(); ++conductor) {
    inject_current({variables_[conductor], kGroundIndex}, injected_currents[conductor], right_side.at_no_load);
  }
  for (int iteration = 0; iteration < iteration_count; ++iteration) voltages = iterate_voltages(right_side, voltages);
  return expand_variables(std::move(voltages));
}

std::array<std::vector<Complex>, 2> Solver::compute_first_step(const Inputs& inputs) const {
  const RightSide right_side = make_right_side(inputs);
  const std::vector<Complex> start = admittance_matrix_.solve_system(right_side.at_no_load);
  return {expand_variables(start), expand_variables(iterate_voltages(right_side, start))};
}

Complex Solver::compute_current(grid::ElementLocation element, Index row, Complex rotation,
                                std::span<const Complex> voltages) const {
  const ElementRange& range = circuit_.get_range(element);
  if (element.component != grid::Component::kSource) return compute_model_current(circuit_, range, row, voltages);
  std::array<Complex, grid::kPhaseCount> internal_voltages = circuit_.source_voltages[element.index];
  for (Complex& voltage : internal_voltages) voltage = rotation * voltage;
  return compute_model_current(circuit_, range, row, voltages, internal_voltages);
}

Complex Solver::compute_consumed_power(Index load_index, Complex power, Complex voltage) const {
  const Load& load = circuit_.loads[load_index];
  if (!load.is_supplied)
    return std::conj(compute_rated_admittance(load)) * std::norm(voltage) * circuit_.get_base_power();
  return (load.is_generator ? -power : power) * compute_power_ratio(load.type, load.rated_voltage, voltage);
}

}  // namespace gridse::power_flow
