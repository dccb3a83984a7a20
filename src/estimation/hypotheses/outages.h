#pragma once

// The hypotheses that a subtree has no supply. One can extend into the feeders that depend on that subtree, so
// neighbors exchange what their own readings show (SideEvidence).

#include "estimation/hypotheses/table.h"
#include "estimation/report/zone_report.h"

namespace gridse::estimation {

struct Outages {
  // One for each subtree whose readings do not refute its outage. That of a root names no element.
  std::vector<Change> changes;
  // By node: its subtree has sensors that read zero, or a neighbor's sensors show its outage.
  std::vector<bool> has_zero_reading;
};

// Replaces the readings of each node by those of its subtree.
void sum_supply_readings(std::span<const TableNode> nodes, std::span<SupplyReadings> supplies);

Outages list_outages(const FeederModel& model, const HypothesisTable& table, std::span<const BorderEntry> borders);

// Sets this feeder's side of the evidence of each border current in `feeder_problem`.
void describe_supply(const FeederModel& model, const HypothesisTable& table, const Explanation& explanation,
                     Problem& feeder_problem);

// On the way down: a child of `problem` that is one feeder passes the odds of an outage above it to the feeders that
// depend on it, unless its own readings refute that.
void pass_outages_downstream(const Problem& problem, std::span<VariableSolution> variables);

}  // namespace gridse::estimation
