#pragma once

// Gives what is learned or published under one model the IDs of a later one.

#include <functional>

#include "calibration/calibration.h"
#include "calibration/lost_readings.h"
#include "grid/element_mapping.h"

namespace gridse::calibration {

struct Translation {
  grid::ElementMapping mapping;
  // Whether an ID of the later model is that of a three-winding transformer, whose legs follow its sides.
  std::function<bool(Id)> has_three_legs;
};

// Both omit the entries of elements without a successor, and the ratio and tap corrections of a reversed branch.
Calibration translate_calibration(Calibration calibration, const Translation& translation);
Proposal translate_proposal(Proposal proposal, const Translation& translation);

// Returns the ascending successors of `ids`.
std::vector<Id> translate_ids(std::span<const Id> ids, const grid::ElementMapping& mapping);
// Returns the successor of `id`, or else a negative ID that stands for no element.
Id translate_or_retire_id(Id id, const grid::ElementMapping& mapping);

// The feeders keep their zones and all their elements, with the IDs of translate_or_retire_id.
PublishedFeeders translate_feeders(PublishedFeeders feeders, const grid::ElementMapping& mapping);

}  // namespace gridse::calibration
