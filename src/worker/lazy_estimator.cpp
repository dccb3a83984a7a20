#include "worker/lazy_estimator.h"

#include <spdlog/spdlog.h>

#include "common/fork_join.h"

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

std::vector<Id> list_element_ids(const grid::FeederPlan& plan) {
  std::vector<Id> ids;
  for (const grid::ZonePlan& zone : plan.zones) {
    std::ranges::transform(zone.branches, std::back_inserter(ids), &grid::PlanBranch::id);
    std::ranges::transform(zone.appliances, std::back_inserter(ids), &grid::PlanAppliance::id);
    std::ranges::transform(zone.sensors, std::back_inserter(ids), &grid::PlanSensor::id);
  }
  std::ranges::sort(ids);
  return {ids.begin(), std::ranges::unique(ids).begin()};
}

}  // namespace

DecodedPlan::DecodedPlan(grid::FeederPlan plan)
    : members{std::make_shared<const grid::FeederPlan>(std::move(plan))},
      element_ids{std::make_shared<const std::vector<Id>>(list_element_ids(*members.front()))},
      view(*members.front()) {}

DecodedPlan::DecodedPlan(std::span<const std::shared_ptr<const DecodedPlan>> feeders) : DecodedPlan(*feeders.front()) {
  for (const std::shared_ptr<const DecodedPlan>& feeder : feeders.subspan(1)) {
    members.push_back(feeder->members.front());
    element_ids.push_back(feeder->element_ids.front());
    view.append_zones(feeder->view);
  }
}

std::vector<grid::KeptCause> DecodedPlan::select_causes(std::span<const grid::KeptCause> causes) const {
  std::vector<grid::KeptCause> selected;
  for (std::size_t index = 0; index < members.size(); ++index) {
    std::vector<grid::KeptCause> candidates;
    auto position = element_ids[index]->begin();
    for (const grid::KeptCause& cause : causes) {
      position = std::lower_bound(position, element_ids[index]->end(), cause.key.id);
      if (position != element_ids[index]->end() && *position == cause.key.id) {
        candidates.push_back(cause);
      }
    }
    for (const grid::ZonePlan& zone : members[index]->zones) {
      calibration::merge_causes(calibration::select_zone_causes(candidates, zone), selected);
    }
  }
  return selected;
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

WarmUpPasses LazyEstimator::compile_and_warm_up() try {
  std::unique_lock lock(mutex_);
  const std::vector<EstimatorPointer> feeders = compile_plan();
  lock.unlock();
  WarmUpPasses passes;
  for (const EstimatorPointer& feeder : feeders) {
    passes.emplace_back(feeder, feeder->estimate_zones(make_no_load_readings(feeder->get_plan()), {}));
  }
  return passes;
} catch (const std::exception& error) {
  spdlog::warn("feeder {}: {}", get_plan().id, error.what());
  return {};
}

std::vector<EstimatorPointer> LazyEstimator::compile_plan() {
  if (estimator_) {
    return {};
  }
  const calibration::Calibration merged = merge_selected_proposals(selected_);
  std::vector<EstimatorPointer> members(plan_->members.size());
  std::vector<EstimatorPointer> new_feeders(members.size());
  fork_and_join(members.size(), [&](std::size_t index) {
    const std::shared_ptr<const grid::FeederPlan>& member = plan_->members[index];
    const auto [feeder, is_new] =
        registry_->find_or_compile(selected_.empty() ? member : apply_calibration(merged, member));
    members[index] = feeder;
    new_feeders[index] = is_new ? feeder : nullptr;
  });
  std::erase(new_feeders, nullptr);
  members_ = std::move(members);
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
