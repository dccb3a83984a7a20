#include "ingest/points/units.h"

#include <algorithm>

#include "common/input_error.h"
#include "ingest/text.h"

namespace gridse::ingest {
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

}  // namespace

const Unit& parse_unit(std::string_view text) {
  const auto* unit = std::ranges::find(kUnits, normalize_keyword(text),
                                       [](const Unit& entry) { return normalize_keyword(entry.name); });
  // Case is ignored, except that "mW" must not be read as megawatts.
  if (unit != kUnits.end() && !text.starts_with('m')) return *unit;
  std::array<std::string_view, kUnits.size()> names;
  std::ranges::transform(kUnits, names.begin(), &Unit::name);
  throw InputError("expected one of {}, got {:?}", fmt::join(names, ", "), text);
}

bool is_unit_factor(PointKind kind, double scale) {
  constexpr double kRelativeTolerance = 0.01;
  const auto is_near = [scale](double factor) { return std::abs(scale / factor - 1) < kRelativeTolerance; };
  return std::ranges::any_of(kUnits, [&](const Unit& unit) {
    return unit.kind == kind &&
           (is_near(unit.factor) || (unit.is_line_to_neutral && is_near(unit.factor * std::numbers::sqrt3)));
  });
}

}  // namespace gridse::ingest
