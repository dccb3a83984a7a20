#pragma once

#include <array>

#include "telemetry/outstation/session.h"

namespace gridse::telemetry::dnp3 {

// A value's address is TYPE/INDEX.
inline constexpr std::array<std::string_view, 3> kPointTypeNames = {"analog", "binary", "double_bit"};

// Returns the binary, double-bit and analog inputs among the objects of a response, and skips counters, outputs, times
// and strings. Throws InputError for any other object, because its size is unknown and events may follow it.
std::vector<outstation::Value> decode_objects(std::string_view objects);

}  // namespace gridse::telemetry::dnp3
