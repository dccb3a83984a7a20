#pragma once

// Findings of a feeder whose samples cannot be averaged, because it is suspect or its topologies do not recur. Each
// sample is fitted alone, and a verdict counts once a window of them has agreed.

#include <map>

#include "calibration/history.h"

namespace gridse::calibration {

// By element ID: the consecutive samples whose verdict differs from the calibration in force.
using Streaks = std::map<Id, std::uint32_t>;

// `plan` is that of `sample`. Returns the calibration in force with the verdicts that have lasted `required_count`
// samples, or std::nullopt if there is none.
std::optional<Proposal> extend_streaks(const grid::FeederPlan& plan, const Sample& sample, std::uint32_t required_count,
                                       Streaks& streaks);

}  // namespace gridse::calibration
