#pragma once

// The hypotheses that a subtree has no supply. One can extend into the feeders that depend on that subtree, so
// neighbors exchange what their own readings show (SideEvidence).

#include "estimation/hypotheses/table.h"
#include "estimation/report/zone_report.h"

namespace gridse::estimation {

struct Outages {
  // One for each subtree whose readings do not refute its outage. That of a root names no element.
  std::vector<Hypothesis> hypotheses;
  // By node: its subtree has sensors that read zero, or a neighbor's sensors show its outage.
  std::vector<bool> has_zero_reading;
};

Outages list_outages(const FeederModel& model, const HypothesisTable& table, std::span<const BorderEntry> borders);

// Sets this feeder's side of the evidence of each border current in `feeder_problem`.
void describe_supply(const FeederModel& model, const HypothesisTable& table, const Explanation& explanation,
                     Problem& feeder_problem);

}  // namespace gridse::estimation
