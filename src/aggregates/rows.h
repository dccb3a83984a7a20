#pragma once

// The aggregate of one quantity over one interval, and its stored form.

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "grid/types.h"

namespace gridse::aggregates {

// The numeric values are stored. Each group of three is in the order of the phases.
enum class Channel : std::uint8_t {
  kVoltage,
  // To ground, where the limits apply to that. Release 0.4.0 used them for every phase.
  kPhaseA,
  kPhaseB,
  kPhaseC,
  kLoading,
  // To ground, where the limits do not apply to that.
  kUnlimitedA,
  kUnlimitedB,
  kUnlimitedC,
  // To the next phase, where the limits apply to that.
  kLineA,
  kLineB,
  kLineC,
  kUnbalance,
};

// `first` is the first of a group, and `phase_index` 0 to 2.
constexpr Channel get_phase_channel(Channel first, std::size_t phase_index) {
  return static_cast<Channel>(static_cast<std::size_t>(first) + phase_index);
}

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
  std::uint32_t duration_ms = 0;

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
  // For the durations that release 0.4.0 did not store. Without these two, they are 0.
  std::int64_t legacy_interval_ms = 0;
  std::int64_t period_ms = 0;
};

// Appends to `rows`. Throws InputError if `content` is malformed.
void decode_bucket(std::string_view content, const RowFilter& filter, std::vector<Row>& rows);

}  // namespace gridse::aggregates
