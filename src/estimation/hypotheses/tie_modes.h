#pragma once

// A feeder's part of the hypotheses that span two feeders.

#include "estimation/hypotheses/table.h"
#include "estimation/hypotheses/tie_records.h"

namespace gridse::estimation {

// Returns one equation for each PortVariable.
Hypothesis create_port_probe(const HypothesisTable& table, const TableTie& tie);

// Returns a side for each tie to another feeder.
std::vector<TieSide> describe_ties(const FeederModel& model, const HypothesisTable& table,
                                   const Explanation& explanation);

}  // namespace gridse::estimation
