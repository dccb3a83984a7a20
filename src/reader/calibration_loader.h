#pragma once

// Loads the calibration of any topology version.

#include "reader/blob_loader.h"
#include "reader/log_follower.h"
#include "records/calibration/selection.h"

namespace gridse::protocol {

class CalibrationLoader {
 public:
  CalibrationLoader(Environment& environment, BlobClient& blobs, TaskQueue& tasks, LogFollower& log);

  // It has no entries if the version has no calibration.
  Future<std::shared_ptr<const CalibrationIndex>> load_index(const ToleranceRecord& tolerances);
  // It has no groups if the version has no causes.
  Future<std::shared_ptr<const KeptCauses>> load_causes(const ToleranceRecord& tolerances);
  // It is empty if the version has no load profiles.
  Future<std::shared_ptr<const Proposals>> load_priors(const ToleranceRecord& tolerances);
  Future<SelectedProposals> load_proposals(const CalibrationIndex& index);
  Future<ProposalSelection> load_selection(const std::shared_ptr<ProposalSelector>& selector);
  // Returns those of `feeder_ids`, or all if that is empty, by descending effect.
  Future<std::vector<calibration::Finding>> load_findings(const CalibrationIndex& index,
                                                          const std::set<Id>& feeder_ids);
  // Returns `records` followed by the calibration changes up to `version`, newest first, with at most `limit` in all.
  Future<std::vector<TopologyRecord>> read_changes(TopologyVersion version, std::size_t limit,
                                                   std::vector<TopologyRecord> records = {});
  // It is not a barrier.
  Future<CalibrationProgress> read_progress();

 private:
  Environment& environment_;
  TaskQueue& tasks_;
  LogFollower& log_;
  BlobLoader<CalibrationIndex> indices_;
  BlobLoader<Proposals> proposals_;
  BlobLoader<calibration::Calibration> findings_;
  BlobLoader<KeptCauses> causes_;
  BlobLoader<Proposals> priors_;
};

}  // namespace gridse::protocol
