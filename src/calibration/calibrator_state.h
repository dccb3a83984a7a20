#pragma once

// All that a FeederCalibrator remembers.

#include "calibration/validation.h"
#include "common/digest.h"

namespace gridse::calibration {

struct CalibratorState {
  Digest plan_digest;  // of the uncalibrated plan that `history` belongs to
  History history;
  // Fitted to history.past, or to an earlier history.
  std::optional<Proposal> candidate;
  // Of the last window. It has no degrees of freedom if that is not comparable.
  Misfit misfit;
  // The next fit is due after this many further samples.
  double remaining_sample_count = 0;
  // The recent maximum of the number of readings in a sample.
  double usual_reading_count = 0;
  std::uint32_t suspect_count = 0;  // the recent suspect samples minus the others
};

std::string encode_calibrator_state(const CalibratorState& state);
CalibratorState decode_calibrator_state(std::string_view bytes);

}  // namespace gridse::calibration
