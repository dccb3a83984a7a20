#pragma once

// A point is one row of the point map: it ties one value of a source to a sensor, a switch status or a tap position.

#include <memory>

#include "grid/switch_attribute.h"
#include "telemetry/points/value_set.h"

namespace gridse::telemetry {

// SOURCE/GROUP#KEY. A topic cannot contain '#', and a source's name cannot contain '/'.
struct PointAddress {
  std::string source;
  std::string group;
  std::string key;  // empty for a payload that is a single value
};

// Throws InputError.
PointAddress parse_point_address(std::string_view text);
std::string format_point_address(const PointAddress& address);

enum class PointKind : std::uint8_t { kVoltage, kCurrent, kActivePower, kAngle, kReactivePower, kStatus, kTap };

using grid::kTapAttribute;

struct SwitchAttribute {
  std::uint8_t index = 0;
  int initial_value = 0;  // in the network file
  int minimum = 0;
  int maximum = 1;

  [[nodiscard]] bool contains(int value) const { return value >= minimum && value <= maximum; }
};

struct HoldRule {
  Milliseconds age_limit{};
  double drift = 0;                    // the sigma of the true value's change within age_limit
  bool is_reported_on_change = false;  // any message of its topic confirms the value
  bool has_default_drift = false;
};

inline constexpr double kDefaultDriftInSigmas = 3;

struct PseudoRule {
  double value = 0;
  double sigma = 0;
  std::string profile;  // scales the value by the time of day; empty for a constant
};

inline constexpr std::string_view kNoKey = "none";

// How a device writes a value, a quality and a time. The last two keys are empty for the conventional names, or kNoKey.
struct PointEncoding {
  ValueSet open_values, closed_values;  // both empty if Point::status_encoding applies
  std::string quality_key;
  ValueSet good_values;
  std::string time_key;
  std::string exponent_key;  // of a power of ten that multiplies the value
  ValueSet no_data_values;   // raw numbers that stand for an absent value
};

inline const PointEncoding kDefaultEncoding;

// Values and sigmas are in the SI units of the sensor. The members that each sample needs come first, so that they
// share two cache lines.
struct Point {
  Id element_id = 0;
  grid::Component component = grid::Component::kSymVoltageSensor;
  PointKind kind = PointKind::kVoltage;
  std::uint8_t phase = 0;
  bool is_inverted = false;
  // Whether it is an angle in the phasor units' frame, which is valid at one instant only.
  bool is_synchronized = false;
  bool is_replaced = false;                       // see is_element_replaced
  std::shared_ptr<const PointEncoding> encoding;  // null for the default, which nearly all rows have
  double scale = 1;                               // positive
  double sigma = 0;                               // 0 for a status, a tap and a voltage angle
  std::optional<HoldRule> hold;
  std::optional<PointAddress> address;  // empty for a pure pseudo-measurement

  std::size_t row_number = 0;
  StatusEncoding status_encoding = StatusEncoding::kUndeclared;  // of its source
  double angle_offset = 0;
  std::string_view unit_name;      // static storage
  double angle_sigma = 0;          // the network's, for a current phasor
  double relative_sigma = 0;       // if the row gives the accuracy as a share of the rated voltage
  bool is_between_phases = false;  // a voltage of an asymmetric sensor
  bool has_network_sigma = false;
  bool is_only_polled = false;          // the row has on_change = no
  std::optional<Id> active_element_id;  // in the model of the last rebind_points; empty without a successor
  std::optional<PseudoRule> pseudo;
  std::vector<SwitchAttribute> attributes;  // those that a status or a tap sets
  // Both are those of its sensor, when the row was read.
  std::string stream;
  grid::AngleType angle_type = grid::AngleType::kLocal;

  [[nodiscard]] const PointEncoding& get_encoding() const { return encoding ? *encoding : kDefaultEncoding; }
  [[nodiscard]] bool has_status_values() const { return !get_encoding().open_values.is_empty(); }
  [[nodiscard]] bool is_power() const { return kind == PointKind::kActivePower || kind == PointKind::kReactivePower; }
  [[nodiscard]] bool is_measurement() const { return kind < PointKind::kStatus; }
  // Returns the index into grid::SensorValues::measured.
  [[nodiscard]] std::size_t get_part() const { return kind < PointKind::kAngle ? 0 : 1; }
};

// Whether both are terms of one value, like the import and the export of a power.
inline bool has_same_target(const Point& first, const Point& second) {
  return first.element_id == second.element_id && first.phase == second.phase && first.kind == second.kind;
}

struct PointValue {
  double value = 0;
  std::optional<double> angle;  // of a phasor
  double angle_sigma = 0;
};

inline constexpr std::string_view kUndeclaredStatusError =
    "the status is a number, and 1 can mean open or closed; set the row's open_values and closed_values, or an MQTT "
    "source's status_encoding to single_point or double_point";

// Whether `sample` is a number for a status whose row and source do not say what its numbers mean.
bool is_undeclared_status(const Point& point, const Sample& sample);

// Applies 10^`exponent` and the point's unit, ratio, sign, angle offset and status values. Returns nothing for a sample
// that its device marks as invalid. Throws InputError if the sample cannot be a value of this point.
std::optional<PointValue> convert_sample(const Point& point, const Sample& sample, int exponent = 0);

// The inverse of convert_sample.
Sample make_sample(const Point& point, const PointValue& value);

}  // namespace gridse::telemetry
