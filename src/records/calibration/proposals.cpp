#include "records/calibration/proposals.h"

#include <map>

#include "calibration/codec.h"
#include "cluster/record_codec.h"

namespace gridse::protocol {

std::string encode_proposals(const Proposals& proposals) {
  FeederParts record;
  for (const calibration::Proposal& proposal : proposals) {
    FeederParts::Part& part = *record.add_parts();
    part.set_feeder_id(proposal.feeder_id);
    part.set_content(calibration::encode_proposal(proposal));
  }
  return encode_record(std::move(record));
}

Proposals decode_proposals(std::string_view content) {
  const auto record = decode_record<FeederParts>(content);
  Proposals proposals;
  std::ranges::transform(record.parts(), std::back_inserter(proposals), calibration::decode_proposal,
                         &FeederParts::Part::content);
  return proposals;
}

std::shared_ptr<const Proposals> decode_shared_proposals(const std::string& content) {
  return std::make_shared<const Proposals>(decode_proposals(content));
}

calibration::Calibration merge_selected_proposals(const SelectedProposals& selected) {
  Proposals proposals;
  for (const std::shared_ptr<const Proposals>& part : selected) {
    proposals.insert(proposals.end(), part->begin(), part->end());
  }
  calibration::Calibration merged;
  calibration::merge_proposals(proposals, merged);
  return merged;
}

std::shared_ptr<const estimation::GroupEstimator> compile_calibrated_plan(const grid::FeederPlan& plan,
                                                                          const SelectedProposals& selected,
                                                                          const estimation::EstimatorOptions& options) {
  std::map<Id, std::vector<grid::ZonePlan>> zones_by_feeder;
  for (const grid::ZonePlan& zone : plan.zones) {
    zones_by_feeder[zone.feeder_id].push_back(zone);
  }
  const calibration::Calibration merged = merge_selected_proposals(selected);
  std::vector<std::shared_ptr<const estimation::GroupEstimator>> members;
  for (auto& [feeder_id, zones] : zones_by_feeder) {
    const auto member = std::make_shared<const grid::FeederPlan>(grid::FeederPlan{feeder_id, std::move(zones)});
    members.push_back(std::make_shared<estimation::GroupEstimator>(apply_calibration(merged, member), options));
  }
  return members.size() == 1 ? members.front() : std::make_shared<const estimation::GroupEstimator>(members);
}

}  // namespace gridse::protocol
