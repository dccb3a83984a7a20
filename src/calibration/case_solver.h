#pragma once

// Estimates some feeders of one snapshot again, with other readings or causes. All other feeders count as stale.

#include <map>

#include "estimation/feeder_estimator.h"

namespace gridse::calibration {

// The inputs of one feeder's pass.
struct FeederCase {
  std::shared_ptr<const grid::FeederPlan> plan;
  std::shared_ptr<const std::vector<grid::Reading>> readings;
  std::vector<Id> stale_zone_ids;

  bool operator==(const FeederCase&) const = default;
};

// Both are by feeder ID.
using Case = std::map<Id, FeederCase>;
using CaseResults = std::map<Id, estimation::FeederResult>;

// Calls `visit_reading(zone, sensor, reading)` for each reading.
void visit_readings(const Case& feeders, const auto& visit_reading) {
  for (const auto& [feeder_id, feeder] : feeders) {
    for (auto reading = feeder.readings->begin(); const grid::ZonePlan& zone : feeder.plan->zones) {
      for (const grid::PlanSensor& sensor : zone.sensors) visit_reading(zone, sensor, *reading++);
    }
  }
}

// Calls `change_reading(zone, sensor, reading)` for a copy of each reading. A feeder keeps its pointer if all calls
// return false, so that CaseSolver reuses its pass.
using ReadingChange = std::function<bool(const grid::ZonePlan&, const grid::PlanSensor&, grid::Reading&)>;
Case change_readings(Case feeders, const ReadingChange& change_reading);

class CaseSolver {
 public:
  explicit CaseSolver(const grid::Tolerances& tolerances) : tolerances_(tolerances) {}

  // Returns the results of `reported_ids`, or of all feeders if that is empty, with their row weights. It repeats only
  // the passes whose FeederCase differs from that of the previous call.
  CaseResults solve_case(const Case& feeders, const std::vector<Id>& reported_ids = {});

 private:
  struct Pass {
    FeederCase inputs;
    std::optional<estimation::FeederEstimator> estimator;
    std::shared_ptr<const estimation::FeederPass> result;
  };

  grid::Tolerances tolerances_;
  std::map<Id, Pass> passes_;
};

}  // namespace gridse::calibration
