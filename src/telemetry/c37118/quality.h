#pragma once

// Decides from STAT and the frame's time quality which values of a PMU's block are usable.

#include <cstdint>
#include <string_view>

namespace gridse::telemetry::c37118 {

enum StatusMask : std::uint16_t {
  kDataError = 0xC000,
  kTestMode = 0x8000,  // a value of kDataError
  kSynchronizationLost = 0x2000,
  kSortedByArrival = 0x1000,
  kConfigurationChange = 0x0400,
  kDataModified = 0x0200,
  kTimeError = 0x01C0,
  kUnlockedTime = 0x0030,
};

struct QualityOptions {
  bool accepts_arrival_time = false;   // use the magnitudes of a block whose time a concentrator assigned
  bool accepts_modified_data = false;  // use a block that was interpolated or otherwise altered
  bool ignores_digital_masks = false;  // use the digital bits that DIGUNIT marks as invalid
};

struct BlockQuality {
  std::string_view problem;  // the name of a counter; empty if all values are usable
  bool has_values = false;
  bool has_angles = false;
  double time_error_s = 0;  // the bound that the device reports; 0 if it reports none
  bool is_unsynchronized = false;
};

BlockQuality assess_block(std::uint16_t status, std::uint8_t time_quality, const QualityOptions& options);

}  // namespace gridse::telemetry::c37118
