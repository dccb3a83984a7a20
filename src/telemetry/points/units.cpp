#include "telemetry/points/units.h"

#include <algorithm>

#include "common/input_error.h"
#include "telemetry/text.h"

namespace gridse::telemetry {
namespace {

using enum PointKind;

constexpr auto kUnits = std::to_array<Unit>({
    {"V", kVoltage},
    {"kV", kVoltage, 1e3},
    {"V_LN", kVoltage, 1, true},
    {"kV_LN", kVoltage, 1e3, true},
    {"A", kCurrent},
    {"kA", kCurrent, 1e3},
    {"W", kActivePower},
    {"kW", kActivePower, 1e3},
    {"MW", kActivePower, 1e6},
    {"var", kReactivePower},
    {"kvar", kReactivePower, 1e3},
    {"Mvar", kReactivePower, 1e6},
    {"rad", kAngle},
    {"deg", kAngle, kRadiansPerDegree},
    {"status", kStatus},
    {.name = "from_status", .kind = kStatus, .attribute = 0},
    {.name = "to_status", .kind = kStatus, .attribute = 1},
    {.name = "status_1", .kind = kStatus, .attribute = 0},
    {.name = "status_2", .kind = kStatus, .attribute = 1},
    {.name = "status_3", .kind = kStatus, .attribute = 2},
    {.name = "tap", .kind = kTap, .attribute = kTapAttribute},
});

// Case is ignored, except that "mW" must not be read as megawatts.
bool is_same_name(std::string_view text, std::string_view unit_name) {
  return !text.starts_with('m') && normalize_keyword(text) == normalize_keyword(unit_name);
}

}  // namespace

const Unit& parse_unit(std::string_view text) {
  const auto* unit = std::ranges::find_if(kUnits, std::bind_front(is_same_name, text), &Unit::name);
  if (unit != kUnits.end()) return *unit;
  std::array<std::string_view, kUnits.size()> names;
  std::ranges::transform(kUnits, names.begin(), &Unit::name);
  throw InputError("expected one of {}, got {:?}", fmt::join(names, ", "), text);
}

bool is_unit_symbol(std::string_view symbol, std::string_view unit_name) {
  return is_same_name(symbol == "\u00B0" ? "deg" : symbol, unit_name.substr(0, unit_name.find("_LN")));
}

}  // namespace gridse::telemetry
