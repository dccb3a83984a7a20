#pragma once

// The binary form of a frame. All numbers are little-endian, and nothing is padded.
//
//   header  "GSEF", uint32 version, uint32 block_count
//   block   uint16 sensor_type, uint16 origin, uint32 row_count, uint32 column_mask,
//           int32 id[row_count],
//           for each bit of column_mask, ascending: float64 value[row_count][width]
//
// sensor_type counts from Component::kSymVoltageSensor. grid/attributes.h defines the columns. NaN means "not given".

#include <functional>

#include "grid/frame.h"
#include "grid/violation.h"

namespace gridse::grid {

inline constexpr std::string_view kBinaryFrameMagic = "GSEF";

// Calls `consume` for each row. Throws InputError for a malformed layout; adds invalid values to `violations`.
void read_binary_frame(std::string_view body, ViolationList& violations,
                       const std::function<void(const SensorUpdate&)>& consume);

}  // namespace gridse::grid
