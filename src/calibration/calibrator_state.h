#pragma once

// All that a FeederCalibrator remembers.

#include "calibration/streaks.h"
#include "calibration/validation.h"
#include "common/digest.h"

namespace gridse::calibration {

// What has been sampled under one topology.
struct TopologyState {
  Digest plan_digest;  // of the uncalibrated plan that `history` belongs to
  History history;
  // Of the last window. It has no degrees of freedom if that is not comparable.
  Misfit misfit;
  // The next fit is due after this many further samples.
  double remaining_sample_count = 0;
  // The recent maximum of the number of readings in a sample.
  double usual_reading_count = 0;
  std::int64_t last_snapshot_id = 0;
};

struct CalibratorState {
  TopologyState current;
  // The topologies that may recur, the most recently sampled first.
  std::vector<TopologyState> earlier;
  // The latest fit, under any topology.
  std::optional<Proposal> candidate;
  std::uint32_t suspect_count = 0;     // the recent suspect samples minus the others
  std::uint32_t unaveraged_count = 0;  // the samples since the last window
  Streaks streaks;
};

std::string encode_calibrator_state(const CalibratorState& state);
CalibratorState decode_calibrator_state(std::string_view bytes);

}  // namespace gridse::calibration
