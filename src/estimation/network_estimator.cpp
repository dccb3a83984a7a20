#include "estimation/network_estimator.h"

#include <unordered_map>

#include "common/parallel_for.h"
#include "estimation/convergence.h"
#include "estimation/substation_solver.h"

namespace gridse::estimation {

NetworkEstimator::NetworkEstimator(const std::vector<std::shared_ptr<const grid::FeederPlan>>& plans,
                                   const EstimatorOptions& options, unsigned thread_count)
    : options_(options), thread_count_(thread_count) {
  update_plans(plans);
}

void NetworkEstimator::update_plans(const std::vector<std::shared_ptr<const grid::FeederPlan>>& plans) {
  std::unordered_map<const grid::FeederPlan*, FeederEstimator> previous;
  for (const FeederEstimator& feeder : feeders_) previous.emplace(&feeder.get_plan(), feeder);
  std::vector<std::optional<FeederEstimator>> compiled(plans.size());
  visit_in_parallel(plans.size(), thread_count_, [&](std::size_t feeder) {
    const auto match = previous.find(plans[feeder].get());
    compiled[feeder] = match == previous.end() ? FeederEstimator(plans[feeder], options_) : match->second;
  });
  feeders_.clear();
  for (auto& feeder : compiled) feeders_.push_back(std::move(*feeder));
}

NetworkPass NetworkEstimator::run_pass(std::span<const std::vector<grid::Reading>> readings) const {
  NetworkPass pass;
  pass.feeders.resize(feeders_.size());
  std::vector<const BorderFactor*> factors(feeders_.size());
  visit_in_parallel(feeders_.size(), thread_count_, [&](std::size_t feeder) {
    std::vector<std::shared_ptr<const ZonePass>> zones(feeders_[feeder].get_plan().zones.size());
    for (Index zone = 0; zone < zones.size(); ++zone) {
      zones[zone] = feeders_[feeder].estimate_zone(zone, readings[feeder]);
    }
    pass.feeders[feeder] = feeders_[feeder].combine_zones(std::move(zones));
    factors[feeder] = &get_border_factor(*pass.feeders[feeder]);
  });
  pass.corrections = solve_substation(factors, options_);
  return pass;
}

std::vector<FeederResult> NetworkEstimator::apply_corrections(NetworkPass pass) const {
  std::vector<FeederResult> results(feeders_.size());
  visit_in_parallel(feeders_.size(), thread_count_, [&](std::size_t index) {
    // The last feeders are still in the cache, and each is released while it is.
    const std::size_t feeder = feeders_.size() - 1 - index;
    results[feeder] = feeders_[feeder].apply_correction(*pass.feeders[feeder], pass.corrections[feeder]);
    pass.feeders[feeder].reset();
  });
  return results;
}

std::vector<FeederResult> NetworkEstimator::estimate(std::span<const std::vector<grid::Reading>> readings,
                                                     const grid::Tolerances& /*tolerances*/) const {
  return apply_corrections(run_pass(readings));
}

std::vector<FeederResult> NetworkEstimator::estimate_until_converged(
    std::span<const std::vector<grid::Reading>> readings, const grid::Tolerances& /*tolerances*/) const {
  return apply_corrections(repeat_until_converged(run_pass(readings), options_, thread_count_));
}

}  // namespace gridse::estimation
