#pragma once

#include <string_view>

#include "alarms/alarms.pb.h"

namespace gridse::alarms {

inline constexpr double kDefaultVoltageDeadband = 0.005;
inline constexpr double kDefaultLoadingDeadband = 0.05;

// Returns `settings` with the default in each absent field.
Settings complete_settings(const Settings& settings);

// `settings` are complete.
const VoltageLevel& get_voltage_level(const Settings& settings, double u_rated);

// Returns complete settings. Throws InputError for malformed JSON, an unknown field or an invalid value.
Settings parse_settings(std::string_view json);
std::string format_settings(const Settings& settings);

// Replaces `current` and increments its version, unless the values are equal. Returns false, and changes nothing, if
// they differ and `requested` names another version.
bool replace_settings(Settings requested, Settings& current);

}  // namespace gridse::alarms
