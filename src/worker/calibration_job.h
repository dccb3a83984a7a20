#pragma once

// The computation of one CalibrationJob, without I/O. Its steps are short, so that a worker can pause between them
// while a snapshot is in flight.

#include "calibration/feeder_calibrator.h"
#include "cluster/schema/messages.pb.h"
#include "common/digest.h"
#include "records/calibration/selection.h"
#include "worker/lazy_estimator.h"

namespace gridse::protocol {

struct CalibrationSources {
  CalibrationJob job;
  // With the job's calibration, which consists of `selection`.
  std::shared_ptr<LazyEstimator> estimator;
  ProposalSelection selection;
  calibration::CalibratorOptions options;
  // Of the new blobs. The calibrators' expires with `expiry_snapshot_id`.
  std::vector<std::string> stores;
  std::int64_t expiry_snapshot_id = 0;
  // The previous CalibrationState.calibrators, unless there is none or it is lost.
  std::optional<std::string> calibrators;
  // Of job.earlier_plans, by digest: the Plans of the members. It omits those that are unavailable.
  std::map<Digest, std::vector<std::string>> earlier_plans;
  // Each with its encoded FeederInputs.
  std::vector<std::pair<Shard, std::string>> shards;
};

struct CalibrationOutput {
  std::vector<Blob> blobs;
  CalibrationReport report;
};

class CalibrationComputation {
 public:
  explicit CalibrationComputation(CalibrationSources sources) : sources_(std::move(sources)) {}

  // Decodes the sources, calibrates one feeder, or returns the output.
  std::optional<CalibrationOutput> run_step();

 private:
  void decode_sources();
  // Keeps the samples of the feeders whose zones are those of the job's plan.
  void add_samples(const Shard& shard, const std::string& input_bytes, const grid::FeederPlan& plan);
  void calibrate_feeder(Id feeder_id, const std::vector<calibration::Sample>& samples);
  void list_selection(CalibrationReport& report) const;
  void add_entry(CalibrationOutput& output);

  CalibrationSources sources_;
  // That of sources_.estimator.
  grid::FeederPlan plan_;
  // The merged sources_.selection.
  calibration::Calibration calibration_;
  // The samples point into these two.
  std::vector<std::vector<grid::Reading>> readings_;
  std::vector<estimation::FeederResult> results_;
  // These two are by feeder ID.
  std::map<Id, std::vector<calibration::Sample>> pending_samples_;
  std::map<Id, std::string> previous_states_;
  FeederParts states_;
  Proposals new_proposals_;
};

}  // namespace gridse::protocol
