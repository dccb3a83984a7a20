#include "grid/components.h"

#include <algorithm>

namespace gridse::grid {
namespace {

// In the order of Component.
constexpr auto kComponentNames = std::to_array<std::string_view>(
    {"node", "line", "link", "generic_branch", "transformer", "three_winding_transformer", "shunt", "source",
     "sym_load", "asym_load", "sym_gen", "asym_gen", "sym_voltage_sensor", "asym_voltage_sensor", "sym_power_sensor",
     "asym_power_sensor", "sym_current_sensor", "asym_current_sensor", "asym_line"});

}  // namespace

std::string_view get_component_name(Component component) {
  return kComponentNames.at(static_cast<std::size_t>(component));
}

std::optional<Component> find_component(std::string_view name) {
  const auto* match = std::ranges::find(kComponentNames, name);
  if (match == kComponentNames.end()) {
    return std::nullopt;
  }
  return static_cast<Component>(match - kComponentNames.begin());
}

}  // namespace gridse::grid
