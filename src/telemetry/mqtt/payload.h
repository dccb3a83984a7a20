#pragma once

// A payload is one plain value, or JSON with any nesting and an optional `time_ms`.
//
//   {"time_ms": 1799372400000, "u": 229.8, "power": {"p": 1.2}}   has the keys "u" and "power.p"

#include "telemetry/mqtt/key.h"
#include "telemetry/source.h"

namespace gridse::telemetry::mqtt {

inline constexpr std::string_view kTimeKey = "time_ms";
inline constexpr std::size_t kPayloadSizeLimit = 1'000'000;

// Numbers, numeric strings and booleans are values; other strings have only a text. Throws InputError.
Message decode_payload(std::string_view payload, const ArraySelectors& selectors = {});

// Whether the sample is an empty object, or a plain payload that is a number or says that its device is working. Other
// text may be an error message or a last will.
bool is_heartbeat(const Sample& sample);

}  // namespace gridse::telemetry::mqtt
