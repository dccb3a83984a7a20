#include "worker/lazy_estimator.h"

#include <spdlog/spdlog.h>

#include "estimation/dense_mesh_error.h"

namespace gridse::protocol {
namespace {

bool are_zones_equal(const grid::ZonePlan& left, const grid::ZonePlan& right) {
  return &left == &right || left == right;
}

// Without readings, each zone would have the variables of the load priors, and so another elimination order. The
// variance is wide enough that none is rejected.
std::vector<grid::Reading> make_no_load_readings(const grid::PlanView& plan) {
  constexpr double kVariance = 0.01;
  std::vector<grid::Reading> readings;
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanSensor& sensor : zone.sensors) {
      grid::Reading& reading = readings.emplace_back();
      if (sensor.kind == grid::SensorKind::kVoltage) {
        reading.value[0] = 1;
        reading.variance[0] = kVariance;
      } else {
        reading = {{0, 0}, {kVariance, kVariance}};
      }
    }
  }
  return readings;
}

}  // namespace

DecodedPlan::DecodedPlan(std::span<const std::shared_ptr<const DecodedPlan>> feeders) : DecodedPlan(*feeders.front()) {
  for (const std::shared_ptr<const DecodedPlan>& feeder : feeders.subspan(1)) {
    members.push_back(feeder->members.front());
    view.append_zones(feeder->view);
  }
}

std::pair<EstimatorPointer, bool> FeederRegistry::find_or_compile(const std::shared_ptr<const grid::FeederPlan>& plan) {
  std::vector<EstimatorPointer> candidates;
  std::unique_lock lock(mutex_);
  for (auto [entry, end] = estimators_.equal_range(plan->id); entry != end; ++entry) {
    candidates.push_back(entry->second.lock());
  }
  lock.unlock();
  for (const EstimatorPointer& candidate : candidates) {
    if (candidate && std::ranges::equal(candidate->get_plan().zones, plan->zones, are_zones_equal)) {
      return {candidate, false};
    }
  }
  auto estimator = std::make_shared<const estimation::GroupEstimator>(plan);
  lock.lock();
  estimators_.emplace(plan->id, estimator);
  return {std::move(estimator), true};
}

void FeederRegistry::erase_expired_entries() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(estimators_, [](const auto& entry) { return entry.second.expired(); });
}

EstimatorPointer LazyEstimator::get_or_compile() {
  record_use();
  const std::scoped_lock lock(mutex_);
  compile_plan();
  return estimator_;
}

void LazyEstimator::compile_and_warm_up() {
  std::unique_lock lock(mutex_);
  const std::vector<EstimatorPointer> feeders = compile_plan();
  lock.unlock();
  for (const EstimatorPointer& feeder : feeders) {
    try {
      std::ignore = feeder->estimate_zones(make_no_load_readings(feeder->get_plan()), {});
    } catch (const estimation::DenseMeshError& error) {
      spdlog::warn("feeder {}: {}", feeder->get_plan().id, error.what());
    }
  }
}

std::vector<EstimatorPointer> LazyEstimator::compile_plan() {
  std::vector<EstimatorPointer> new_feeders;
  if (estimator_) {
    return new_feeders;
  }
  const calibration::Calibration merged = merge_selected_proposals(selected_);
  members_.clear();
  for (const std::shared_ptr<const grid::FeederPlan>& member : plan_->members) {
    const auto plan = selected_.empty() ? member : apply_calibration(merged, member);
    const auto [feeder, is_new] = registry_->find_or_compile(plan);
    members_.push_back(feeder);
    if (is_new) {
      new_feeders.push_back(feeder);
    }
  }
  estimator_ = members_.size() == 1 ? members_.front() : std::make_shared<const estimation::GroupEstimator>(members_);
  return new_feeders;
}

bool LazyEstimator::release_if_idle(int limit) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !estimator_ || ++idle_count_ < limit) {
    return false;
  }
  members_.clear();
  estimator_.reset();
  return true;
}

}  // namespace gridse::protocol
