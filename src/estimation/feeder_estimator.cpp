#include "estimation/feeder_estimator.h"

#include "common/input_error.h"
#include "estimation/feeder_step.h"
#include "estimation/report/feeder_report.h"

namespace gridse::estimation {

FeederEstimator::FeederEstimator(std::shared_ptr<const grid::FeederPlan> plan, const EstimatorOptions& options)
    : model_(std::make_shared<FeederModel>(std::move(plan), options)) {}

const grid::FeederPlan& FeederEstimator::get_plan() const { return *model_->plan; }

std::size_t FeederEstimator::get_sensor_count() const { return model_->first_sensors.back(); }

std::shared_ptr<const ZonePass> FeederEstimator::estimate_zone(Index zone_index,
                                                               std::span<const grid::Reading> feeder_readings) const {
  return std::make_shared<ZonePass>(run_zone_step(*model_, zone_index, feeder_readings));
}

std::shared_ptr<const FeederPass> FeederEstimator::combine_zones(
    std::vector<std::shared_ptr<const ZonePass>> zones) const {
  std::erase(zones, nullptr);
  return std::make_shared<FeederPass>(run_feeder_step(*model_, std::move(zones)));
}

FeederResult FeederEstimator::apply_correction(const FeederPass& pass, const Correction& correction) const {
  if (!correction.matches_factor(pass.factor)) {
    throw InputError("the correction for feeder {} does not match its factor", model_->plan->id);
  }
  return build_feeder_result(*model_, pass, correction);
}

const BorderFactor& get_border_factor(const FeederPass& pass) { return pass.factor; }

}  // namespace gridse::estimation
