#pragma once

// A CSV file of interval energy (docs/load-profiles.md).

#include "grid/network.h"
#include "telemetry/meters/metered_intervals.h"
#include "telemetry/time_zone.h"

namespace gridse::telemetry {

// A gateway holds the week of all of them during an upload, and each worker their priors of one hour.
inline constexpr std::size_t kMeteredLoadLimit = 200'000;

struct MeterFileOptions {
  TimeZone time_zone;
  std::optional<int> interval_minutes;  // of the rows that give none
  std::int64_t time_ms = 0;             // the present
};

struct MeterFile {
  IntervalWeek week;
  std::size_t row_count = 0;
  std::vector<std::string> ignored_columns;
};

// Throws an InputError that names the row and the column of up to 20 errors.
MeterFile parse_meter_file(std::string_view csv, const grid::Network& network, const MeterFileOptions& options);

// Returns the ascending IDs of the loads and generators.
std::vector<Id> list_meterable_ids(const grid::Network& network);

}  // namespace gridse::telemetry
