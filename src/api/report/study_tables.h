#pragma once

#include "alarms/alarms.pb.h"
#include "study/study.h"
#include "wire/report.h"

namespace gridse::api {

// Adds the totals and assumptions of a study, and the tables `buses`, `branches` and `violations`. `settings` are
// complete.
void add_study(const study::BaseCase& base, const grid::ElementIndex& index, const study::StudyResult& result,
               const alarms::Settings& settings, Report& report);

}  // namespace gridse::api
