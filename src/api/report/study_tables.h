#pragma once

#include "alarms/alarms.pb.h"
#include "reader/estimate.h"
#include "study/study.h"
#include "wire/report.h"

namespace gridse::api {

// Adds the totals, assumptions and tables of a study. `base` is that of `estimate`, and `settings` are complete.
void add_study(const protocol::Estimate& estimate, const study::BaseCase& base, const grid::ElementIndex& index,
               const study::StudyResult& result, const alarms::Settings& settings, Report& report);

}  // namespace gridse::api
