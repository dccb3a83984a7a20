#pragma once

// Times and filters as the command line gives them.

#include <string>
#include <vector>

#include "grid/types.h"

namespace gridse::client {

struct Selection {
  std::vector<Id> feeder_ids;
  std::vector<Id> zone_ids;
  std::vector<Id> bus_ids;
  std::vector<Id> area_ids;

  // Returns query parameters. Switching may remove a feeder or zone for some snapshots; it then selects nothing.
  [[nodiscard]] std::string format_parameters(bool allows_absent_buses = false) const;
};

// Accepts Unix milliseconds, or an ISO 8601 time with seconds and a UTC offset. Throws InputError.
std::int64_t parse_time_ms(const std::string& text);
std::string format_time(std::int64_t time_ms);

}  // namespace gridse::client
