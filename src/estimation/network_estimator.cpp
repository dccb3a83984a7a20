#include "estimation/network_estimator.h"

#include <unordered_map>

#include "common/parallel_for.h"

namespace gridse::estimation {

struct NetworkPass {
  std::vector<std::shared_ptr<const FeederPass>> feeders;
  std::vector<Correction> corrections;

  void solve_borders(const AreaLayout& layout = {}) {
    std::vector<const BorderFactor*> factors;
    factors.reserve(feeders.size());
    for (const auto& feeder : feeders) factors.push_back(&get_border_factor(*feeder));
    corrections = solve_areas(factors, layout);
  }
};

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

NetworkPass NetworkEstimator::run_pass(std::span<const std::vector<grid::Reading>> readings,
                                       const grid::Tolerances& tolerances, const AreaLayout& layout) const {
  NetworkPass pass;
  pass.feeders.resize(feeders_.size());
  visit_in_parallel(feeders_.size(), thread_count_, [&](std::size_t feeder) {
    const grid::FeederPlan& plan = feeders_[feeder].get_plan();
    std::vector<Id> stale_zone_ids = options_.stale_zone_ids;
    if (std::ranges::count(options_.stale_feeder_ids, plan.id) > 0) {
      std::ranges::transform(plan.zones, std::back_inserter(stale_zone_ids), &grid::ZonePlan::id);
    }
    pass.feeders[feeder] = feeders_[feeder].estimate_zones(readings[feeder], tolerances, stale_zone_ids);
  });
  pass.solve_borders(layout);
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
                                                     const grid::Tolerances& tolerances,
                                                     const AreaLayout& layout) const {
  return apply_corrections(run_pass(readings, tolerances, layout));
}

std::vector<FeederResult> NetworkEstimator::estimate_until_converged(
    std::span<const std::vector<grid::Reading>> readings, const grid::Tolerances& tolerances) const {
  constexpr int kPassLimit = 50;
  constexpr double kConvergedStep = 1e-7;
  NetworkPass pass = run_pass(readings, tolerances);
  const auto has_converged = [](const auto& feeder) { return get_largest_step(*feeder) < kConvergedStep; };
  for (int count = 1; count < kPassLimit; ++count) {
    visit_in_parallel(feeders_.size(), thread_count_, [&](std::size_t feeder) {
      pass.feeders[feeder] = feeders_[feeder].repeat_pass(*pass.feeders[feeder], pass.corrections[feeder]);
    });
    pass.solve_borders();
    if (std::ranges::all_of(pass.feeders, has_converged)) break;
  }
  std::vector<bool> is_converged;
  std::ranges::transform(pass.feeders, std::back_inserter(is_converged), has_converged);
  std::vector<FeederResult> results = apply_corrections(std::move(pass));
  for (std::size_t feeder = 0; feeder < results.size(); ++feeder) {
    results[feeder].has_converged = is_converged[feeder];
    for (ZoneResult& zone : results[feeder].zones) {
      if (!is_converged[feeder] && zone.status == ZoneStatus::kFresh && !zone.suspicion)
        zone.suspicion = {SuspectReason::kLinearization};
    }
  }
  return results;
}

}  // namespace gridse::estimation
