#pragma once

#include "telemetry/source.h"

namespace gridse::telemetry::mqtt {

struct Timestamp {
  std::int64_t time_ms = 0;  // Unix time, or local time without a zone
  bool has_zone = true;
};

// Reads an ISO 8601 date and time, or Unix time after the year 2001 in s, ms, us or ns.
std::optional<Timestamp> parse_timestamp(const Sample& sample);

// Whether the sample has the form of a date and time in any common format, and so is no uptime or other quantity.
bool is_date_and_time(const Sample& sample);

}  // namespace gridse::telemetry::mqtt
