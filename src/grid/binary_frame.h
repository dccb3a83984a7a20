#pragma once

// The binary form of a frame. All numbers are little-endian, and nothing is padded.
//
//   header  "GSEF", uint32 version, uint32 block_count
//   block   uint16 sensor_type, uint16 origin, uint32 row_count, uint32 column_mask,
//           int32 id[row_count],
//           for each bit of column_mask, ascending: float64 value[row_count][width]
//
// sensor_type counts from Component::kSymVoltageSensor. grid/attributes.h defines the columns. NaN means "not given".
//
// A gateway's own frame with ValueLabels has the version 0x10001. Above the two bits of `origin`, it then has two bits
// for each phase and value, which count down from kPseudo, and one for has_deadband.

#include <functional>

#include "grid/frame.h"
#include "grid/violation.h"

namespace gridse::grid {

inline constexpr std::string_view kBinaryFrameMagic = "GSEF";

// A row of a symmetric sensor in a block without sigmas.
struct MeasuredRow {
  Id id = 0;
  Component component = Component::kSymVoltageSensor;
  Origin origin = Origin::kMeasured;
  std::array<double, 2> values{};  // finite, or NaN if not given
};

// Calls `consume` for each row, unless it is a MeasuredRow for which `consume_measured` returns true. Throws InputError
// for a malformed layout; adds invalid values to `violations`.
void read_binary_frame(std::string_view body, ViolationList& violations,
                       const std::function<bool(const MeasuredRow&)>& consume_measured,
                       const std::function<void(const SensorUpdate&)>& consume);

}  // namespace gridse::grid
