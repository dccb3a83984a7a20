#pragma once

// Learns one feeder's calibration from sampled snapshots. It does no I/O, reads no clock, and its memory is
// proportional to the feeder's size. It is not thread-safe.

#include "calibration/calibration.h"
#include "estimation/result.h"
#include "grid/reading.h"

namespace gridse::calibration {

struct CalibratorOptions {
  // A candidate is tested on this many later samples.
  std::uint32_t window_size = 6;
  // Unless the readings contradict the calibration, the next fit waits until the samples have grown by this factor.
  double refit_growth = 1.5;
};

// One feeder's part of one estimated snapshot. For a group, the spans are parts of the group's vectors.
struct Sample {
  std::int64_t snapshot_id = 0;
  // As estimated, so with the calibration in force. A candidate must beat that one.
  std::span<const grid::ZonePlan> zones;
  std::span<const grid::Reading> readings;          // as delivered
  std::span<const estimation::ZoneResult> results;  // as published
  grid::Tolerances tolerances;
};

// Returns one sample for each feeder of `plan`, as views of the arguments.
std::vector<Sample> split_samples(std::int64_t snapshot_id, const grid::FeederPlan& plan,
                                  std::span<const grid::Reading> readings, const estimation::FeederResult& result,
                                  const grid::Tolerances& tolerances);

// Returns a proposal if the model no longer has the error of a finding in `stored`, the calibration of `sample`. Such
// an entry is absent from the plan, so no FeederCalibrator sees it, and it would apply again after the next switching.
std::optional<Proposal> remove_obsolete_entries(const Calibration& stored, const Sample& sample);

class FeederCalibrator {
 public:
  explicit FeederCalibrator(const CalibratorOptions& options = {});
  // Continues from a result of encode_state. Throws InputError.
  explicit FeederCalibrator(std::string_view state, const CalibratorOptions& options = {});
  FeederCalibrator(FeederCalibrator&&) noexcept;
  FeederCalibrator& operator=(FeederCalibrator&&) noexcept;
  ~FeederCalibrator();

  // Samples must have increasing snapshot IDs. It detects switching and new calibrations by itself, and ignores a
  // sample with a stale zone. The last sample of a window costs passes, and so does one that cannot be averaged.
  // A proposal may be dropped: a later one replaces it.
  std::optional<Proposal> add_sample(const Sample& sample);

  [[nodiscard]] std::string encode_state() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace gridse::calibration
