#pragma once

#include <numbers>

#include "telemetry/points/point.h"

namespace gridse::telemetry {

inline constexpr double kRadiansPerDegree = std::numbers::pi / 180;

// An entry of the point map's `unit` column. It also selects the quantity of the sensor or element.
struct Unit {
  std::string_view name;
  PointKind kind = PointKind::kVoltage;
  double factor = 1;  // to the SI unit
  bool is_line_to_neutral = false;
  std::optional<std::uint8_t> attribute;  // a SwitchAttribute::index; empty for all statuses of the element
};

// Throws InputError.
const Unit& parse_unit(std::string_view text);
// Whether a device can write `symbol` after a number in the unit `unit_name`.
bool is_unit_symbol(std::string_view symbol, std::string_view unit_name);

}  // namespace gridse::telemetry
