#include "telemetry/points/point.h"

#include <algorithm>
#include <charconv>
#include <numbers>

#include "common/input_error.h"
#include "telemetry/points/units.h"
#include "telemetry/text.h"

namespace gridse::telemetry {
namespace {

constexpr double kIntegerTolerance = 1e-6;

double get_rotation(const Point& point) { return point.angle_offset + (point.is_inverted ? std::numbers::pi : 0); }

double get_signed_scale(const Point& point) {
  const bool has_sign = point.is_power() || point.kind == PointKind::kAngle || point.kind == PointKind::kTap;
  return point.is_inverted && has_sign ? -point.scale : point.scale;
}

// A device may store the code in single precision.
bool is_no_data_code(const Point& point, double number) {
  return point.encoding && std::ranges::any_of(point.encoding->no_data_values.numbers, [number](double code) {
           return number == code || number == static_cast<double>(static_cast<float>(code));
         });
}

// Reads text such as "234.7 V". Another unit is not converted, because the row's ratio may do that already.
double parse_quantity(const Point& point, const Sample& sample) {
  const std::string_view text = std::string_view(sample.text).substr(sample.text.starts_with('+') ? 1 : 0);
  double number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || !is_unit_symbol(trim_text(text.substr(end - text.data())), point.unit_name)) {
    throw InputError("expected a number, alone or before the row's unit {}, got {}", point.unit_name,
                     describe_value(sample));
  }
  return number;
}

double convert_tap(double value) {
  const double integer = std::round(value);
  if (std::abs(value - integer) > kIntegerTolerance || std::abs(integer) > std::numeric_limits<int>::max()) {
    throw InputError("expected an integer, got {}", value);
  }
  return integer;
}

StatusEncoding get_status_encoding(const Point& point, SampleKind kind) {
  if (kind == SampleKind::kSinglePoint) return StatusEncoding::kSinglePoint;
  return kind == SampleKind::kDoublePoint ? StatusEncoding::kDoublePoint : point.status_encoding;
}

const ValueSet& get_status_values(const Point& point, bool is_closed, SampleKind kind = SampleKind::kScalar) {
  static const std::vector<std::string> open_words{"false", "off", "open"};
  static const std::vector<std::string> closed_words{"true", "on", "closed"};
  static const std::map<StatusEncoding, PointEncoding> source_encodings{
      {StatusEncoding::kUndeclared, {{{}, open_words}, {{}, closed_words}}},
      {StatusEncoding::kSinglePoint, {{{0}, open_words}, {{1}, closed_words}}},
      {StatusEncoding::kDoublePoint, {{{1}, open_words}, {{2}, closed_words}}}};
  const PointEncoding& encoding =
      point.has_status_values() ? point.get_encoding() : source_encodings.at(get_status_encoding(point, kind));
  return is_closed == point.is_inverted ? encoding.open_values : encoding.closed_values;
}

double convert_status(const Point& point, const Sample& sample) {
  if (is_undeclared_status(point, sample)) throw InputError("{}", kUndeclaredStatusError);
  if (sample.kind == SampleKind::kBoolean && !point.has_status_values())
    return (sample.value == 1) != point.is_inverted ? 1 : 0;
  const ValueSet& open_values = get_status_values(point, /*is_closed=*/false, sample.kind);
  const ValueSet& closed_values = get_status_values(point, /*is_closed=*/true, sample.kind);
  // Unless 0 and 1 are the two states, as they are not for a double-point switch, a payload's boolean is only a word.
  const auto is_open = [&](double number) { return open_values.contains({.value = number}); };
  const auto is_closed = [&](double number) { return closed_values.contains({.value = number}); };
  const bool is_binary = (is_open(0) && is_closed(1)) || (is_open(1) && is_closed(0));
  const Sample status{.value = is_binary || sample.text.empty() ? sample.value : std::nullopt, .text = sample.text};
  if (open_values.contains(status) != closed_values.contains(status)) return closed_values.contains(status) ? 1 : 0;
  throw InputError("the status {} is unknown; open_values are {} and closed_values are {}", describe_value(sample),
                   format_value_set(open_values), format_value_set(closed_values));
}

}  // namespace

PointAddress parse_point_address(std::string_view text) {
  const std::string_view path = text.substr(0, text.find('#'));
  const std::size_t slash = path.find('/');
  if (slash == 0 || slash == std::string_view::npos || slash + 1 == path.size()) {
    throw InputError("expected SOURCE/PMU_ID#CHANNEL, SOURCE/TOPIC#KEY or SOURCE/OUTSTATION_POINT, got {:?}", text);
  }
  return {std::string(path.substr(0, slash)), std::string(path.substr(slash + 1)),
          std::string(text.substr(std::min(path.size() + 1, text.size())))};
}

std::string format_point_address(const PointAddress& address) {
  return fmt::format("{}/{}{}{}", address.source, address.group, address.key.empty() ? "" : "#", address.key);
}

bool is_undeclared_status(const Point& point, const Sample& sample) {
  return sample.value && sample.kind == SampleKind::kScalar && point.status_encoding == StatusEncoding::kUndeclared &&
         !point.has_status_values();
}

std::optional<PointValue> convert_sample(const Point& point, const Sample& sample, int exponent) {
  if (sample.kind == SampleKind::kVoltagePhasor && point.kind != PointKind::kVoltage) {
    throw InputError("the channel is a voltage phasor, but the unit is not a voltage");
  }
  if (sample.kind == SampleKind::kCurrentPhasor && point.kind != PointKind::kCurrent) {
    throw InputError("the channel is a current phasor, but the unit is not a current");
  }
  if ((sample.kind == SampleKind::kSinglePoint || sample.kind == SampleKind::kDoublePoint) &&
      point.kind != PointKind::kStatus) {
    throw InputError("the point is a single or double point, but the unit is not a status");
  }
  if (sample.kind == SampleKind::kStepPosition && point.kind != PointKind::kTap) {
    throw InputError("the point is a step position, but the unit is not tap");
  }
  if (!sample.error.empty()) throw InputError("{}", sample.error);
  if (!sample.named_key.empty()) {
    throw InputError("the array's elements have names, so an index may stand for another one; change the key to {}",
                     sample.named_key);
  }
  if (sample.value ? is_no_data_code(point, *sample.value) : sample.text.empty()) return std::nullopt;
  if (point.kind == PointKind::kStatus) return PointValue{convert_status(point, sample)};
  double number = sample.text.empty() ? *sample.value : parse_quantity(point, sample);
  if (!sample.text.empty() && is_no_data_code(point, number)) return std::nullopt;
  // A negative power of ten is not exact, so it divides.
  if (exponent != 0) number = exponent > 0 ? number * std::pow(10, exponent) : number / std::pow(10, -exponent);
  PointValue converted{.value = number * get_signed_scale(point), .angle_sigma = sample.angle_sigma};
  if (point.kind == PointKind::kAngle) converted.value += point.angle_offset;
  if (!std::isfinite(converted.value)) throw InputError("{} overflows when it is scaled", describe_value(sample));
  if (point.kind == PointKind::kTap) converted.value = convert_tap(converted.value);
  if (sample.angle) converted.angle = *sample.angle + get_rotation(point);
  return converted;
}

Sample make_sample(const Point& point, const PointValue& value) {
  const double offset = point.kind == PointKind::kAngle ? point.angle_offset : 0;
  Sample sample{point.address.value().key, (value.value - offset) / get_signed_scale(point)};
  if (point.kind == PointKind::kStatus) {
    const ValueSet& values = get_status_values(point, value.value != 0);
    return values.numbers.empty() ? Sample{.key = sample.key, .text = values.words.front()}
                                  : Sample{sample.key, values.numbers.front()};
  }
  if (value.angle) sample.angle = std::remainder(*value.angle - get_rotation(point), 2 * std::numbers::pi);
  return sample;
}

}  // namespace gridse::telemetry
