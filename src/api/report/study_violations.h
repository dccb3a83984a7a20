#pragma once

// Compares a study with the alarm limits, by the same quantities as the alarms.

#include "alarms/alarms.pb.h"
#include "reader/estimate.h"
#include "study/study.h"

namespace gridse::api {

// A value is NaN if it is not known.
struct StudyBranch {
  Id id = 0;
  std::string_view kind;
  double loading = NAN;
  double loading_sigma = NAN;
  double base_loading = NAN;
  double base_loading_sigma = NAN;
  Complex power{NAN, NAN};
  double current = NAN;
};

struct StudyViolation {
  Id id = 0;
  std::string_view kind;
  double value = 0;
  double sigma = 0;
  double base_value = 0;
  double limit = 0;
  std::optional<int> phase;
};

// Each list has the worst of each kind first.
struct StudyViolations {
  // The value passes its limit, and did not in the estimate or was better there.
  std::vector<StudyViolation> predicted;
  // That holds only for the end of its 95% interval.
  std::vector<StudyViolation> possible;
};

// `base` is that of `estimate`. `settings` are complete.
StudyViolations list_study_violations(const protocol::Estimate& estimate, const study::BaseCase& base,
                                      const grid::ElementIndex& index, const study::StudyResult& result,
                                      std::span<const StudyBranch> branches, const alarms::Settings& settings);

}  // namespace gridse::api
