#include "power_flow/specified_powers.h"

#include "common/input_error.h"
#include "grid/wiring.h"

namespace gridse::power_flow {

LegPowers list_leg_powers(const grid::Network& network, const grid::SymLoadOrGenerator& appliance) {
  const std::size_t count = network.is_three_phase ? grid::get_wiring(network, appliance.id, 1).terminals[0].size() : 1;
  const Complex power(appliance.p_specified.value_or(NAN), appliance.q_specified.value_or(0));
  return LegPowers(count, power / static_cast<double>(count));
}

LegPowers list_leg_powers(const grid::Network& network, const grid::AsymLoadOrGenerator& appliance) {
  const bool has_power = appliance.p_specified != decltype(appliance.p_specified){};
  LegPowers powers;
  for (const grid::Leg leg : grid::get_wiring(network, appliance.id, 1).terminals[0]) {
    const std::size_t phase = grid::get_phase_index(leg);
    if (network.is_three_phase || powers.empty()) powers.emplace_back();
    powers.back() +=
        Complex(appliance.p_specified[phase].value_or(has_power ? 0 : NAN), appliance.q_specified[phase].value_or(0));
  }
  return powers;
}

void require_specified_powers(const grid::Network& network) {
  grid::visit_equipment(network, [&]<typename Element>(grid::Component component, const std::vector<Element>& list) {
    if constexpr (requires(Element element) { element.p_specified; }) {
      for (const Element& appliance : list) {
        for (const Complex power : list_leg_powers(network, appliance)) {
          if (!appliance.status || std::isfinite(std::norm(power))) continue;
          throw InputError(
              "{} {}: p_specified: missing or not finite; a power flow needs the power of each connected "
              "load and generator",
              grid::get_component_name(component), appliance.id);
        }
      }
    }
  });
}

}  // namespace gridse::power_flow
