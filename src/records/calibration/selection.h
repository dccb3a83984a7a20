#pragma once

// Which entries of a CalibrationIndex apply to a plan: for each of its elements, the newest that lists the element. So
// a pass equals one with the whole calibration, whatever switching and activations have done to the feeders.

#include <map>

#include "records/calibration/index.h"
#include "records/calibration/proposals.h"

namespace gridse::protocol {

// Returns, by feeder ID, the ascending IDs of the elements whose entries calibration::apply_calibration can use,
// energized or not. Under one topology version, no two feeders have an element in common.
std::map<Id, std::vector<Id>> list_feeder_elements(const grid::PlanView& plan);
std::vector<Id> list_plan_elements(const grid::PlanView& plan);
// Ascending.
std::vector<Id> list_proposal_elements(const Proposals& proposals);

struct ProposalSelection {
  // Both are oldest first.
  std::vector<BlobReference> references;
  SelectedProposals proposals;
  // It is one current entry with exactly the plan's elements.
  bool is_exact = false;
};

// Only the proposals list the elements, and a large network has too many to load them all. So the first candidates are
// the entries of the plan's feeders and of their neighbors. They suffice if they are current and list every element.
// Otherwise the candidates are the entries of the plan's area. The result does not depend on the area.
class ProposalSelector {
 public:
  ProposalSelector(std::shared_ptr<const CalibrationIndex> index, const grid::PlanView& plan, ModelArea area);

  [[nodiscard]] std::vector<const BlobReference*> list_candidates() const;
  [[nodiscard]] const std::vector<int>& get_candidate_indices() const { return candidates_.nearby; }
  // `loaded` are the decoded candidates. Returns std::nullopt if they do not suffice; then there are more candidates.
  std::optional<ProposalSelection> select_proposals(const SelectedProposals& loaded);

 private:
  std::shared_ptr<const CalibrationIndex> index_;
  std::vector<Id> element_ids_;
  // `nearby` is replaced by `all` if it does not suffice.
  CandidateEntries candidates_;
};

// Runs a ProposalSelector. `proposals` has those of every entry.
ProposalSelection select_proposals(const CalibrationIndex& index, const grid::PlanView& plan, ModelArea area,
                                   const SelectedProposals& proposals);

// Returns the part of `merged` that concerns `element_ids`, which are ascending.
calibration::Calibration restrict_calibration(calibration::Calibration merged, std::vector<Id> element_ids);

}  // namespace gridse::protocol
