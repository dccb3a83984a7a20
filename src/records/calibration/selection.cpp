#include "records/calibration/selection.h"

#include <ranges>

namespace gridse::protocol {
namespace {

void sort_unique_ids(std::vector<Id>& ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
}

void append_zone_elements(const grid::ZonePlan& zone, std::vector<Id>& ids) {
  const auto append_ids = [&ids](const auto& elements) {
    std::ranges::transform(elements, std::back_inserter(ids), [](const auto& element) { return element.id; });
  };
  append_ids(std::span(zone.buses).first(zone.owned_bus_count));
  append_ids(zone.get_owned_nodes());
  append_ids(zone.merged_links);
  append_ids(zone.sensors);
  for (const grid::PlanBranch& branch : zone.branches) {
    if (const std::optional<Index> bus = branch.ends[1].bus; bus && *bus < zone.owned_bus_count) {
      ids.push_back(branch.id);
    }
  }
  for (const grid::PlanAppliance& appliance : zone.appliances) {
    if (appliance.kind == grid::ApplianceKind::kShunt) {
      ids.push_back(appliance.id);
    }
  }
}

// Returns whether `ids` had an element of `proposals`.
bool remove_listed_ids(const Proposals& proposals, std::vector<Id>& ids) {
  const std::size_t count = ids.size();
  for (const calibration::Proposal& proposal : proposals) {
    std::vector<Id> remaining;
    remaining.reserve(ids.size());
    std::ranges::set_difference(ids, proposal.element_ids, std::back_inserter(remaining));
    ids = std::move(remaining);
  }
  return ids.size() < count;
}

}  // namespace

std::map<Id, std::vector<Id>> list_feeder_elements(const grid::PlanView& plan) {
  std::map<Id, std::vector<Id>> ids;
  for (const grid::ZonePlan& zone : plan.zones) {
    append_zone_elements(zone, ids[zone.feeder_id]);
  }
  std::ranges::for_each(std::views::values(ids), sort_unique_ids);
  return ids;
}

std::vector<Id> list_plan_elements(const grid::PlanView& plan) {
  std::vector<Id> ids;
  for (const grid::ZonePlan& zone : plan.zones) {
    append_zone_elements(zone, ids);
  }
  sort_unique_ids(ids);
  return ids;
}

std::vector<Id> list_proposal_elements(const Proposals& proposals) {
  std::vector<Id> ids;
  for (const calibration::Proposal& proposal : proposals) {
    ids.insert(ids.end(), proposal.element_ids.begin(), proposal.element_ids.end());
  }
  sort_unique_ids(ids);
  return ids;
}

ProposalSelector::ProposalSelector(std::shared_ptr<const CalibrationIndex> index, const grid::PlanView& plan,
                                   ModelArea area)
    : index_(std::move(index)),
      element_ids_(list_plan_elements(plan)),
      candidates_(list_candidate_entries(*index_, plan, area)) {}

std::vector<const BlobReference*> ProposalSelector::list_candidates() const {
  std::vector<const BlobReference*> references;
  std::ranges::transform(candidates_.nearby, std::back_inserter(references),
                         [this](int candidate) { return &index_->entries(candidate).proposals(); });
  return references;
}

std::optional<ProposalSelection> ProposalSelector::select_proposals(const SelectedProposals& loaded) {
  ProposalSelection selection;
  std::vector<Id> unlisted_ids = element_ids_;
  bool are_all_current = true;
  for (std::size_t position = candidates_.nearby.size(); position-- > 0 && !unlisted_ids.empty();) {
    if (remove_listed_ids(*loaded.at(position), unlisted_ids)) {
      const CalibrationIndex::Entry& entry = index_->entries(candidates_.nearby[position]);
      selection.references.insert(selection.references.begin(), entry.proposals());
      selection.proposals.insert(selection.proposals.begin(), loaded[position]);
      are_all_current &= entry.is_current();
    }
  }
  const bool is_complete = are_all_current && unlisted_ids.empty();
  if (!is_complete && candidates_.nearby.size() < candidates_.all.size()) {
    candidates_.nearby = candidates_.all;
    return std::nullopt;
  }
  selection.is_exact = is_complete && selection.proposals.size() == 1 &&
                       list_proposal_elements(*selection.proposals.front()).size() == element_ids_.size();
  return selection;
}

ProposalSelection select_proposals(const CalibrationIndex& index, const grid::PlanView& plan, ModelArea area,
                                   const SelectedProposals& proposals) {
  ProposalSelector selector({std::shared_ptr<void>(), &index}, plan, area);
  while (true) {
    SelectedProposals loaded;
    for (const int candidate : selector.get_candidate_indices()) {
      loaded.push_back(proposals.at(candidate));
    }
    if (std::optional<ProposalSelection> selection = selector.select_proposals(loaded)) {
      return *std::move(selection);
    }
  }
}

calibration::Calibration restrict_calibration(calibration::Calibration merged, std::vector<Id> element_ids) {
  const calibration::Proposal proposal{.element_ids = std::move(element_ids), .calibration = std::move(merged)};
  calibration::Calibration restricted;
  calibration::merge_proposals({&proposal, 1}, restricted);
  return restricted;
}

}  // namespace gridse::protocol
