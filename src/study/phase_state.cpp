#include "study/phase_state.h"

#include "conductors/conductor_network.h"
#include "results/bus_values.h"
#include "results/zone_phasors.h"

namespace gridse::study {

void PhaseStateBuilder::add_voltages(const grid::ZonePlan& plan, const estimation::ZoneResult& result) const {
  const results::ZonePhasors phasors(plan, result);
  for (Index bus = 0; bus < plan.owned_bus_count; ++bus) {
    const Index number = conductors::find_circuit_conductor(circuit, index.get_element(plan.buses[bus].id),
                                                            plan.couplings->conductors[bus].number);
    state.voltages[number] = phasors.get_voltage(bus);
    if (!result.buses.empty()) buses[number] = result.buses[bus];
    if (plan.couplings->conductors[bus].is_backfed) {
      state.backfed_magnitudes[number] = results::has_magnitude(buses[number]) ? buses[number].u_pu : NAN;
    } else {
      state.hides_angle[number] = !results::has_angle(buses[number]);
    }
  }
}

void PhaseStateBuilder::add_currents(const grid::ZonePlan& plan, const estimation::ZoneResult& result) const {
  if (result.status != estimation::ZoneStatus::kFresh) return;
  const results::ZonePhasors phasors(plan, result);
  for (const grid::PlanPin& pin : plan.couplings->pins) {
    if (pin.bus >= plan.owned_bus_count || pin.terminal == grid::PlanPin::kNoTerminal) continue;
    const grid::ElementLocation element = index.get_element(pin.element_id);
    const grid::Conductor conductor = plan.couplings->conductors[pin.bus].number;
    const Index port = element.component == grid::Component::kShunt
                           ? circuit.get_range(element).first_port + pin.terminal
                           : conductors::find_circuit_port(circuit, element, {pin.terminal, conductor});
    state.currents[port] = phasors.compute_pin_current(pin);
  }
  for (Index number = 0; const grid::PlanLeg& leg : plan.couplings->legs) {
    const grid::ElementLocation element = index.get_element(plan.appliances[number].id);
    const Index port = circuit.get_range(element).first_port + leg.number - 1;
    const Complex voltage = power_flow::compute_voltage(circuit.ports[port].conductors, state.voltages);
    state.currents[port] = voltage == 0.0 ? 0 : std::conj(phasors.compute_consumed_power(number) / voltage);
    ++number;
  }
}

}  // namespace gridse::study
