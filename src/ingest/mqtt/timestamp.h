#pragma once

#include "ingest/source.h"

namespace gridse::ingest::mqtt {

struct Timestamp {
  std::int64_t time_ms = 0;  // Unix time, or local time without a zone
  bool has_zone = true;
};

// Reads an ISO 8601 date and time, or Unix time after the year 2001 in s, ms, us or ns.
std::optional<Timestamp> parse_timestamp(const Sample& sample);

// Whether `text` starts with a year and goes on to a time of day, so that it can be no uptime or other quantity.
bool starts_with_date_and_time(const std::string& text);

}  // namespace gridse::ingest::mqtt
