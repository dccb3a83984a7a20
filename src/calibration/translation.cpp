#include "calibration/translation.h"

#include <limits>

namespace gridse::calibration {
namespace {

// Returns false if the row has no successor.
bool translate_row(Id& id, std::uint8_t& leg, const Translation& translation) {
  const std::optional<grid::MappedElement> successor = translation.mapping.find_successor(id);
  if (successor && successor->sides != grid::kSameSides && translation.has_three_legs(successor->id)) {
    leg = successor->sides.at(leg);
  }
  id = successor ? successor->id : id;
  return successor.has_value();
}

bool translate_element(Id& id, const Translation& translation) {
  const std::optional<Id> successor_id = translation.mapping.find_successor_id(id);
  id = successor_id.value_or(id);
  return successor_id.has_value();
}

bool translate_entry(BranchEntry& entry, const Translation& translation) {
  const std::optional<grid::MappedElement> successor = translation.mapping.find_successor(entry.id);
  if (successor && successor->sides != grid::kSameSides && !translation.has_three_legs(successor->id)) {
    entry.correction = {entry.correction.impedance_error};
  }
  return translate_row(entry.id, entry.leg, translation);
}

bool translate_entry(SensorEntry& entry, const Translation& translation) {
  return translate_element(entry.id, translation) && translate_element(entry.object_id, translation);
}

bool translate_entry(Finding& finding, const Translation& translation) {
  finding.feeder_id = translation.mapping.map_feeder_id(finding.feeder_id);
  return translate_element(finding.id, translation);
}

bool translate_entry(grid::KeptCause& cause, const Translation& translation) {
  return translate_row(cause.key.id, cause.key.leg, translation);
}

bool translate_entry(auto& entry, const Translation& translation) { return translate_element(entry.id, translation); }

template <typename Entry>
void translate_entries(std::vector<Entry>& entries, const Translation& translation) {
  for (Entry& entry : std::exchange(entries, {})) {
    if (translate_entry(entry, translation)) entries.push_back(entry);
  }
  if constexpr (std::is_same_v<Entry, grid::KeptCause>) {
    std::ranges::sort(entries, {}, &Entry::key);
  } else {
    std::ranges::stable_sort(entries, {}, &Entry::id);
  }
}

void translate_zone(grid::ZonePlan& zone, const grid::ElementMapping& mapping) {
  for (grid::PlanBranch& branch : zone.branches) {
    for (grid::BranchEnd& end : branch.ends) end.node_id = translate_or_retire_id(end.node_id, mapping);
    const int first_leg = static_cast<int>(grid::BranchKind::kLeg1);
    if (const auto successor = mapping.find_successor(branch.id); successor && branch.kind >= grid::BranchKind::kLeg1) {
      branch.kind =
          static_cast<grid::BranchKind>(first_leg + successor->sides.at(static_cast<int>(branch.kind) - first_leg));
    }
  }
  const auto translate_elements = [&mapping](auto&... lists) {
    (std::ranges::for_each(lists, [&](auto& element) { element.id = translate_or_retire_id(element.id, mapping); }),
     ...);
  };
  translate_elements(zone.buses, zone.nodes, zone.branches, zone.merged_links, zone.appliances, zone.sensors);
}

}  // namespace

Calibration translate_calibration(Calibration calibration, const Translation& translation) {
  auto& [branches, sensors, shunts, buses, findings, causes, loads] = calibration;
  const auto translate_lists = [&translation](auto&... lists) { (translate_entries(lists, translation), ...); };
  translate_lists(branches, sensors, shunts, buses, findings, causes, loads);
  return calibration;
}

Proposal translate_proposal(Proposal proposal, const Translation& translation) {
  return {translation.mapping.map_feeder_id(proposal.feeder_id),
          translate_ids(proposal.element_ids, translation.mapping),
          translate_calibration(std::move(proposal.calibration), translation)};
}

std::vector<Id> translate_ids(std::span<const Id> ids, const grid::ElementMapping& mapping) {
  std::vector<Id> successor_ids;
  for (const Id id : ids) {
    if (const std::optional<Id> successor_id = mapping.find_successor_id(id)) successor_ids.push_back(*successor_id);
  }
  std::ranges::sort(successor_ids);
  return successor_ids;
}

Id translate_or_retire_id(Id id, const grid::ElementMapping& mapping) {
  return mapping.find_successor_id(id).value_or(id < 0 ? id : std::numeric_limits<Id>::min() + id);
}

PublishedFeeders translate_feeders(PublishedFeeders feeders, const grid::ElementMapping& mapping) {
  PublishedFeeders translated;
  for (auto& [feeder_id, feeder] : feeders) {
    const auto plan = std::make_shared<grid::FeederPlan>(*feeder.inputs.plan);
    plan->id = mapping.has_declared_feeders() ? feeder_id : translate_or_retire_id(feeder_id, mapping);
    for (grid::ZonePlan& zone : plan->zones) {
      zone.feeder_id = plan->id;
      translate_zone(zone, mapping);
    }
    feeder.zones.edit_zones([&mapping](estimation::ZoneResult& zone) {
      for (auto& state : zone.rejected_states) state.element_id = translate_or_retire_id(state.element_id, mapping);
      for (auto& cause : zone.causes) cause.element_id = translate_or_retire_id(cause.element_id, mapping);
    });
    feeder.inputs.plan = plan;
    translated[plan->id] = std::move(feeder);
  }
  return translated;
}

}  // namespace gridse::calibration
