#include "calibration/case_solver.h"

#include "estimation/substation_solver.h"

namespace gridse::calibration {

Case change_readings(Case feeders, const ReadingChange& change_reading) {
  for (auto& [feeder_id, feeder] : feeders) {
    std::vector<grid::Reading> readings = *feeder.readings;
    bool has_changed = false;
    for (auto reading = readings.begin(); const grid::ZonePlan& zone : feeder.plan->zones) {
      for (const grid::PlanSensor& sensor : zone.sensors) has_changed |= change_reading(zone, sensor, *reading++);
    }
    if (has_changed) feeder.readings = std::make_shared<const std::vector<grid::Reading>>(std::move(readings));
  }
  return feeders;
}

CaseResults CaseSolver::solve_case(const Case& feeders, const std::vector<Id>& reported_ids) {
  std::vector<const estimation::BorderFactor*> factors;
  for (const auto& [feeder_id, feeder] : feeders) {
    Pass& pass = passes_[feeder_id];
    if (pass.inputs.plan != feeder.plan)
      pass.estimator.emplace(feeder.plan,
                             estimation::EstimatorOptions{.report_weights = true, .cover_voltage_faults = false});
    if (std::exchange(pass.inputs, feeder) != feeder)
      pass.result = pass.estimator.value().estimate_zones(*feeder.readings, tolerances_, feeder.stale_zone_ids);
    factors.push_back(&estimation::get_border_factor(*pass.result));
  }
  const std::vector<estimation::Correction> corrections = estimation::solve_substation(factors);
  CaseResults results;
  for (auto correction = corrections.begin(); const auto& [feeder_id, feeder] : feeders) {
    if (const Pass& pass = passes_[feeder_id]; reported_ids.empty() || std::ranges::count(reported_ids, feeder_id) > 0)
      results[feeder_id] = pass.estimator.value().apply_correction(*pass.result, *correction);
    ++correction;
  }
  return results;
}

}  // namespace gridse::calibration
