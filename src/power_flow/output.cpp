#include "power_flow/output.h"

#include <fmt/format.h>

#include "grid/json/dataset_writer.h"
#include "power_flow/flows.h"

namespace gridse::power_flow {
namespace {

using grid::Component;

double get_real_part(Complex value) { return value.real(); }
double get_imaginary_part(Complex value) { return value.imag(); }
double compute_absolute_value(Complex value) { return std::abs(value); }

class OutputWriter {
 public:
  OutputWriter(const grid::Network& network, const grid::ElementIndex& index, const Circuit& circuit,
               const CircuitState& state, JsonWriter& writer)
      : network_(network),
        index_(index),
        circuit_(circuit),
        state_(state),
        voltages_(state.voltages),
        currents_(state.currents),
        hides_angle_(state.hides_angle),
        injections_(sum_injections()),
        writer_(writer) {}

  void write_components(const std::function<void(grid::ElementLocation, Id)>& write_members) {
    grid::visit_equipment(network_, [&](Component component, const auto& elements) {
      if (elements.empty()) return;
      writer_.write_key(grid::get_component_name(component));
      writer_.begin_array();
      for (Index index = 0; index < elements.size(); ++index) {
        writer_.begin_line();
        writer_.begin_object();
        writer_.write_member("id", elements[index].id);
        write_element({component, index}, elements[index]);
        write_members({component, index}, elements[index].id);
        writer_.end_object();
      }
      writer_.end_array();
    });
  }

 private:
  // Returns the current that sources, loads and generators inject into each conductor.
  [[nodiscard]] std::vector<Complex> sum_injections() const {
    std::vector<Complex> injections(circuit_.get_conductor_count());
    for (auto number = static_cast<std::size_t>(Component::kSource);
         number <= static_cast<std::size_t>(Component::kAsymGenerator); ++number) {
      for (const ElementRange& range : circuit_.elements[number]) {
        for (Index port = range.first_port; port < range.first_port + range.port_count; ++port) {
          const auto [first, second] = circuit_.ports[port].conductors;
          if (first != kGroundIndex) injections[first] -= currents_[port];
          if (second != kGroundIndex) injections[second] += currents_[port];
        }
      }
    }
    return injections;
  }

  void write_values(std::string_view name, const PhaseValues& values, auto convert) {
    writer_.write_key(name);
    if (network_.is_three_phase) writer_.begin_array();
    for (const std::optional<Complex>& value : std::span(values).first(circuit_.phase_count)) {
      writer_.write_value(value ? std::optional(convert(*value) + 0.0) : std::nullopt);  // never -0
    }
    if (network_.is_three_phase) writer_.end_array();
  }

  void write_element(grid::ElementLocation location, const grid::Node& node) {
    PhaseValues voltages;
    PhaseValues phasors;  // those in a common frame
    PhaseValues angles;
    PhaseValues powers;
    bool is_energized = false;
    for (Index phase = 0; phase < circuit_.phase_count; ++phase) {
      const Index conductor = (location.index * circuit_.phase_count) + phase;
      if (!circuit_.is_present[conductor]) continue;
      if (const auto backfed = state_.backfed_magnitudes.find(conductor); backfed != state_.backfed_magnitudes.end()) {
        voltages[phase] = backfed->second;
      } else {
        voltages[phase] = phasors[phase] = voltages_[conductor] + Complex();
      }
      if (hides_angle_.empty() || !hides_angle_[conductor]) angles[phase] = phasors[phase];
      powers[phase] = voltages_[conductor] * std::conj(injections_[conductor]) * circuit_.get_base_power();
      is_energized = is_energized || circuit_.is_energized[conductor];
    }
    const double base = network_.is_three_phase ? node.u_rated / std::numbers::sqrt3 : node.u_rated;
    writer_.write_member("energized", static_cast<int>(is_energized));
    write_values("u_pu", voltages, compute_absolute_value);
    write_values("u", voltages, [base](Complex voltage) { return std::abs(voltage) * base; });
    write_values("u_angle", angles, [](Complex voltage) { return std::arg(voltage); });
    write_values("p", powers, get_real_part);
    write_values("q", powers, get_imaginary_part);
    if (!network_.is_three_phase) return;
    PhaseValues differences;
    for (Index phase = 0; phase < grid::kPhaseCount; ++phase) {
      const std::optional<Complex>& next = phasors[(phase + 1) % grid::kPhaseCount];
      if (phasors[phase] && next) differences[phase] = (*phasors[phase] - *next) / std::numbers::sqrt3;
    }
    write_values("u_line_pu", differences, compute_absolute_value);
  }

  void write_flow(const TerminalFlow& flow, std::string_view suffix) {
    write_values(fmt::format("p{}", suffix), flow.powers, get_real_part);
    write_values(fmt::format("q{}", suffix), flow.powers, get_imaginary_part);
    write_values(fmt::format("i{}", suffix), flow.currents, compute_absolute_value);
    write_values(fmt::format("s{}", suffix), flow.powers, compute_absolute_value);
  }

  template <typename Element>
  void write_element(grid::ElementLocation location, [[maybe_unused]] const Element& element) {
    const TerminalFlows flows = compute_terminal_flows(network_, index_, circuit_, state_, location);
    writer_.write_member("energized", static_cast<int>(std::ranges::any_of(flows, &TerminalFlow::is_energized)));
    if constexpr (requires { element.sides; }) {
      for (std::size_t side = 0; side < flows.size(); ++side) {
        write_flow(flows[side], fmt::format("_{}", side + 1));
        writer_.write_member(fmt::format("loading_{}", side + 1), flows[side].loading);
      }
      writer_.write_member("loading", find_largest_loading(flows));
    } else if constexpr (requires { element.from_node; }) {
      write_flow(flows[0], "_from");
      write_flow(flows[1], "_to");
      writer_.write_member("loading", find_largest_loading(flows));
    } else {
      write_flow(flows[0], "");
      write_values("pf", flows[0].powers,
                   [](Complex power) { return power == 0.0 ? 0 : power.real() / std::abs(power); });
    }
  }

  const grid::Network& network_;
  const grid::ElementIndex& index_;
  const Circuit& circuit_;
  const CircuitState& state_;
  std::span<const Complex> voltages_;
  std::span<const Complex> currents_;
  const std::vector<bool>& hides_angle_;
  std::vector<Complex> injections_;  // by conductor
  JsonWriter& writer_;
};

}  // namespace

void write_equipment(const grid::Network& network, const grid::ElementIndex& index, const Circuit& circuit,
                     const CircuitState& state, JsonWriter& writer,
                     const std::function<void(grid::ElementLocation, Id)>& write_members) {
  OutputWriter(network, index, circuit, state, writer).write_components(write_members);
}

std::string format_output(const grid::Network& network, const grid::ElementIndex& index, const Solver& solver,
                          const Inputs& inputs, std::span<const Complex> voltages) {
  JsonWriter writer;
  writer.begin_object();
  grid::write_dataset_header(network.is_three_phase ? "asym_output" : "sym_output", /*is_batch=*/false, writer);
  writer.write_raw(R"("attributes":{},"data":{)");
  write_equipment(network, index, solver.get_circuit(),
                  {{voltages.begin(), voltages.end()}, compute_port_currents(solver, inputs, voltages)}, writer,
                  [](grid::ElementLocation /*location*/, Id /*id*/) {});
  writer.end_object();
  writer.end_object();
  return writer.take_text() + '\n';
}

}  // namespace gridse::power_flow
