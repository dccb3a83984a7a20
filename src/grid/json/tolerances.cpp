#include "grid/json/tolerances.h"

#include <fmt/format.h>

#include <algorithm>

namespace gridse::grid {

FixedTolerances read_tolerances(JsonValue json, ViolationList& violations) {
  constexpr std::string_view kPath = "gridse.tolerances";
  FixedTolerances tolerances;
  const auto object = get_as<JsonObject>(json);
  if (!object) {
    violations.add(kPath, "", describe_mismatch("an object in which each value is a number", json));
    return tolerances;
  }
  for (const auto [name, value_json] : *object) {
    const auto* definition = std::ranges::find(kToleranceDefinitions, name, &ToleranceDefinition::name);
    const std::optional<double> value = get_as<double>(value_json);
    if (definition == kToleranceDefinitions.end()) {
      const auto names = std::views::transform(kToleranceDefinitions, &ToleranceDefinition::name);
      violations.add(kPath, quote_text(name), fmt::format("unknown key; expected one of {}", fmt::join(names, ", ")));
    } else if (!value_json.is_null() && (!value || *value < definition->minimum || *value > definition->maximum)) {
      violations.add(kPath, name,
                     describe_mismatch(fmt::format("a number from {} to {}", definition->minimum, definition->maximum),
                                       value_json));
    } else if (std::exchange(tolerances[definition - kToleranceDefinitions.begin()], value)) {
      violations.add(kPath, name, "duplicate key");
    }
  }
  return tolerances;
}

}  // namespace gridse::grid
