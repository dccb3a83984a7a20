#pragma once

// The stored proposals of calibration::FeederCalibrators, and the estimators that follow from them.

#include "calibration/calibration.h"
#include "cluster/schema/records.pb.h"
#include "estimation/group_estimator.h"

namespace gridse::protocol {

// Those of one FeederParts blob.
using Proposals = std::vector<calibration::Proposal>;
// In the order of the CalibrationIndex.
using SelectedProposals = std::vector<std::shared_ptr<const Proposals>>;

std::string encode_proposals(const Proposals& proposals);
Proposals decode_proposals(std::string_view content);
std::shared_ptr<const Proposals> decode_shared_proposals(const std::string& content);
calibration::Calibration merge_selected_proposals(const SelectedProposals& selected);

// `plan` is that of a feeder or a group, without a calibration.
std::shared_ptr<const estimation::GroupEstimator> compile_calibrated_plan(
    const grid::FeederPlan& plan, const SelectedProposals& selected, const estimation::EstimatorOptions& options = {});

}  // namespace gridse::protocol
