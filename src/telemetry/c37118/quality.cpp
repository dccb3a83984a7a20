#include "telemetry/c37118/quality.h"

#include <algorithm>
#include <array>

namespace gridse::telemetry::c37118 {
namespace {

// By the code in FRACSEC and by the code in STAT. Higher codes leave no usable angle: 10 us are 0.2 degrees.
constexpr std::array kClockErrorsS = {0.0, 1e-9, 1e-8, 1e-7, 1e-6, 1e-5};
constexpr std::array kBlockErrorsS = {0.0, 1e-7, 1e-6, 1e-5};
// The codes for 10 ms, which is the largest bound in STAT. Such an error does not affect the order of switch reports.
constexpr std::size_t kMaxOrderedClockCode = 8;
constexpr std::size_t kMaxOrderedBlockCode = 6;

}  // namespace

BlockQuality assess_block(std::uint16_t status, std::uint8_t time_quality, const QualityOptions& options) {
  if ((status & kDataError) != 0) return {"blocks_with_data_error"};
  if ((status & kDataModified) != 0 && !options.accepts_modified_data) return {"modified_blocks"};
  if ((status & kSortedByArrival) != 0) return {"blocks_sorted_by_arrival", options.accepts_arrival_time};
  const std::size_t clock_code = time_quality & 0xF;
  const std::size_t block_code = (status & kTimeError) >> 6;
  const bool is_unlocked_without_bound = (status & kUnlockedTime) != 0 && block_code == 0;
  const bool is_unsynchronized = (status & kSynchronizationLost) != 0 || is_unlocked_without_bound ||
                                 clock_code > kMaxOrderedClockCode || block_code > kMaxOrderedBlockCode;
  if (is_unsynchronized || clock_code >= kClockErrorsS.size() || block_code >= kBlockErrorsS.size()) {
    return {.problem = "unsynchronized_blocks", .has_values = true, .is_unsynchronized = is_unsynchronized};
  }
  return {.has_values = true,
          .has_angles = true,
          .time_error_s = std::max(kClockErrorsS[clock_code], kBlockErrorsS[block_code])};
}

}  // namespace gridse::telemetry::c37118
