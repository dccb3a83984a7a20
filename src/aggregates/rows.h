#pragma once

// The aggregate of one quantity over one interval, and its stored form.

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "grid/types.h"

namespace gridse::aggregates {

// The numeric values are stored. That of a phase is its number.
enum class Channel : std::uint8_t { kVoltage, kPhaseA, kPhaseB, kPhaseC, kLoading };

// Values are integers in this unit, so that a sum does not depend on how its samples were divided.
inline constexpr double kResolution = 0x1p-24;

struct Statistics {
  static Statistics from_sample(double value, bool is_suspect);
  void merge(const Statistics& other);

  std::uint32_t sample_count = 0;
  std::uint32_t suspect_count = 0;
  std::int64_t maximum = 0;
  // Of a loading, these two are not stored.
  std::int64_t minimum = 0;
  std::int64_t sum = 0;

  bool operator==(const Statistics&) const = default;
};

struct Row {
  Id element_id = 0;
  Channel channel = Channel::kVoltage;
  std::int64_t start_time_ms = 0;
  Statistics statistics;

  bool operator==(const Row&) const = default;
};

// `bucket_count` is a power of two, so each bucket of a block lies within one of a block with fewer.
Index get_bucket(Id element_id, Index bucket_count);

// Sorts by element, channel and time, and merges the rows that have those in common.
void normalize_rows(std::vector<Row>& rows);

// Returns an encoded AggregateBucket. `rows` are normalized.
std::string encode_bucket(const std::vector<Row>& rows);

struct RowFilter {
  std::function<bool(Id, Channel)> matches_series = [](Id, Channel) { return true; };
  std::int64_t first_start_ms = 0;
  std::int64_t last_start_ms = std::numeric_limits<std::int64_t>::max();
};

// Appends to `rows`. Throws InputError if `content` is malformed.
void decode_bucket(std::string_view content, const RowFilter& filter, std::vector<Row>& rows);

}  // namespace gridse::aggregates
