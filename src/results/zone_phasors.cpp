#include "results/zone_phasors.h"

#include "results/bus_values.h"

namespace gridse::results {

ZonePhasors::ZonePhasors(const grid::ZonePlan& plan, const estimation::ZoneResult& result)
    : plan_(plan), result_(result), voltages_(plan.buses.size(), kUnknownPhasor) {
  for (Index bus = 0; const estimation::BusEstimate& estimate : result.buses) {
    if (has_magnitude(estimate)) voltages_[bus] = std::polar(estimate.u_pu, estimate.u_angle);
    // The flows are those of the energized conductors.
    if (plan.couplings && plan.couplings->conductors[bus].is_backfed) voltages_[bus] = 0;
    ++bus;
  }
}

Complex ZonePhasors::sum_voltages(const grid::PlanTerms& terms) const {
  Complex sum;
  for (const auto& [bus, coefficient] : terms) sum += coefficient * voltages_[bus];
  return sum;
}

Complex ZonePhasors::compute_pin_current(const grid::PlanPin& pin) const {
  Complex current = sum_voltages(pin.admittances);
  for (const auto& [branch, coefficient] : pin.currents) {
    const auto errors = std::ranges::equal_range(result_.ratio_errors, branch, {}, &estimation::RatioError::branch);
    current += coefficient * get_wire_current(branch) / (pin.end == 0 && !errors.empty() ? 1.0 + errors[0].error : 1);
  }
  return current;
}

// The voltage of a leg between two conductors is scaled to about 1 pu. Further terms are those of a star point.
Complex ZonePhasors::compute_terminal_voltage(Index appliance) const {
  const grid::PlanTerms& terms = plan_.couplings->legs[appliance].voltage;
  return terms.size() == 2 ? sum_voltages(terms) / std::abs(terms[0].coefficient) : voltages_[terms[0].index];
}

Complex ZonePhasors::sum_pin_currents(const grid::PlanTerms& terms) const {
  Complex sum;
  for (const auto& [pin, factor] : terms) sum += factor * compute_pin_current(plan_.couplings->pins[pin]);
  return sum;
}

Complex ZonePhasors::compute_consumed_power(Index appliance) const {
  const grid::PlanLeg& leg = plan_.couplings->legs[appliance];
  const Complex voltage = sum_voltages(leg.voltage);
  if (voltage == 0.0) return 0;
  if (appliance >= result_.leg_powers.size()) return kUnknownPhasor;
  const Complex admittance = plan_.appliances[appliance].admittance;
  const Complex power =
      (voltage * std::conj((admittance * voltage) + sum_voltages(leg.admittances))) - result_.leg_powers[appliance];
  return leg.voltage.size() > 2 ? power * compute_terminal_voltage(appliance) / voltage : power;
}

Complex ZonePhasors::get_wire_current(Index branch) const {
  const auto has_voltage = [&](const grid::BranchEnd& end) { return !std::isnan(voltages_[*end.bus].real()); };
  const bool is_determined = branch < result_.wire_currents.size() &&
                             std::ranges::all_of(plan_.branches[branch].ends, has_voltage) &&
                             std::ranges::count(result_.undetermined_branches, branch) == 0;
  return is_determined ? result_.wire_currents[branch] : kUnknownPhasor;
}

}  // namespace gridse::results
