#include "ingest/points/point.h"

#include <numbers>

#include "common/input_error.h"

namespace gridse::ingest {
namespace {

constexpr double kIntegerTolerance = 1e-6;

double get_rotation(const Point& point) { return point.angle_offset + (point.is_inverted ? std::numbers::pi : 0); }

double get_signed_scale(const Point& point) {
  const bool has_sign = point.kind == PointKind::kActivePower || point.kind == PointKind::kReactivePower ||
                        point.kind == PointKind::kAngle || point.kind == PointKind::kTap;
  return point.is_inverted && has_sign ? -point.scale : point.scale;
}

double convert_switch_value(const Point& point, double value) {
  const SwitchAttribute& attribute = point.attributes.front();
  const double integer = std::round(value);
  if (std::abs(value - integer) > kIntegerTolerance || integer < attribute.minimum || integer > attribute.maximum) {
    throw InputError("expected an integer from {} to {}, got {}", attribute.minimum, attribute.maximum, value);
  }
  return point.kind == PointKind::kStatus && point.is_inverted ? 1 - integer : integer;
}

}  // namespace

PointAddress parse_point_address(std::string_view text) {
  const std::string_view path = text.substr(0, text.find('#'));
  const std::size_t slash = path.find('/');
  if (slash == 0 || slash == std::string_view::npos || slash + 1 == path.size()) {
    throw InputError("expected SOURCE/PMU_ID#CHANNEL or SOURCE/TOPIC#KEY, got {:?}", text);
  }
  return {std::string(path.substr(0, slash)), std::string(path.substr(slash + 1)),
          std::string(text.substr(std::min(path.size() + 1, text.size())))};
}

std::string format_point_address(const PointAddress& address) {
  return fmt::format("{}/{}{}{}", address.source, address.group, address.key.empty() ? "" : "#", address.key);
}

std::optional<int> get_attribute(const grid::ElementChange& change, std::uint8_t attribute) {
  return attribute == kTapAttribute ? change.tap_pos : std::optional<int>(change.statuses.at(attribute));
}

void set_attribute(grid::ElementChange& change, std::uint8_t attribute, int value) {
  if (attribute == kTapAttribute) {
    change.tap_pos = value;
  } else {
    change.statuses.at(attribute) = value != 0;
  }
}

std::optional<PointValue> convert_sample(const Point& point, const Sample& sample) {
  if (sample.kind == SampleKind::kVoltagePhasor && point.kind != PointKind::kVoltage) {
    throw InputError("the channel is a voltage phasor, but the unit is not a voltage");
  }
  if (sample.kind == SampleKind::kCurrentPhasor && point.kind != PointKind::kCurrent) {
    throw InputError("the channel is a current phasor, but the unit is not a current");
  }
  if (!sample.value) return std::nullopt;
  PointValue converted{.value = *sample.value * get_signed_scale(point), .angle_sigma = sample.angle_sigma};
  if (point.kind == PointKind::kAngle) converted.value += point.angle_offset;
  if (!std::isfinite(converted.value)) throw InputError("{} overflows when it is scaled", *sample.value);
  if (!point.is_measurement()) converted.value = convert_switch_value(point, converted.value);
  if (sample.angle) converted.angle = *sample.angle + get_rotation(point);
  return converted;
}

Sample make_sample(const Point& point, const PointValue& value) {
  const double offset = point.kind == PointKind::kAngle ? point.angle_offset : 0;
  Sample sample{point.address.value().key, (value.value - offset) / get_signed_scale(point)};
  if (point.kind == PointKind::kStatus && point.is_inverted) sample.value = 1 - value.value;
  if (value.angle) sample.angle = std::remainder(*value.angle - get_rotation(point), 2 * std::numbers::pi);
  return sample;
}

}  // namespace gridse::ingest
