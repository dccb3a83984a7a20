#include "estimation/network_estimator.h"

#include <unordered_map>

#include "common/parallel_for.h"
#include "estimation/feeder_step.h"
#include "estimation/substation_solver.h"

namespace gridse::estimation {
namespace {

constexpr double kConvergenceTolerance = 1e-10;
constexpr int kPassLimit = 50;
constexpr int kDiscardLimit = 3;
constexpr double kTrustRadius = 0.1;
constexpr double kOnePassAccuracy = 2e-4;
constexpr double kDriftSigmaCount = 4;
constexpr double kRelaxation = 2;
constexpr double kSmallestDampingScale = 0.1;

double compute_cost(std::span<const FeederResult> results) {
  double cost = 0;
  for (const FeederResult& feeder : results) {
    for (const ZoneResult& zone : feeder.zones) cost += zone.cost;
  }
  return cost;
}

struct Change {
  // A value that appears or disappears counts from 0, so a pass that changes a status is usually discarded.
  double distance_pu = 0;
  // Of a magnitude in a zone that was not suspect, in its standard deviations.
  double sigma_count = 0;
};

Change compute_largest_change(std::span<const FeederResult> before, std::span<const FeederResult> after) {
  const auto get_voltage = [](const BusEstimate& bus) {
    return std::polar(bus.u_pu, bus.status == BusStatus::kEstimated ? bus.u_angle : 0);
  };
  Change change;
  for (std::size_t feeder = 0; feeder < before.size(); ++feeder) {
    for (std::size_t index = 0; index < before[feeder].zones.size(); ++index) {
      const ZoneResult& zone = before[feeder].zones[index];
      for (std::size_t bus = 0; bus < zone.buses.size(); ++bus) {
        const BusEstimate& first = zone.buses[bus];
        const BusEstimate& second = after[feeder].zones[index].buses[bus];
        change.distance_pu = std::max(change.distance_pu, compute_magnitude(get_voltage(second) - get_voltage(first)));
        const double sigma = std::min(first.u_sigma_pu, second.u_sigma_pu);
        if (zone.suspicion || sigma == 0) continue;
        change.sigma_count =
            std::max(change.sigma_count, std::abs(second.u_pu - first.u_pu) / (sigma + kOnePassAccuracy));
      }
    }
  }
  return change;
}

}  // namespace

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

NetworkEstimator::Pass NetworkEstimator::run_pass(
    const std::function<std::shared_ptr<const FeederPass>(std::size_t)>& run_feeder,
    std::optional<double> damping_scale) const {
  Pass pass;
  pass.feeders.resize(feeders_.size());
  std::vector<const BorderFactor*> factors(feeders_.size());
  visit_in_parallel(feeders_.size(), thread_count_, [&](std::size_t feeder) {
    pass.feeders[feeder] = run_feeder(feeder);
    factors[feeder] = &get_border_factor(*pass.feeders[feeder]);
  });
  pass.corrections = solve_substation(factors, options_, damping_scale);
  return pass;
}

std::vector<FeederResult> NetworkEstimator::apply_corrections(Pass pass) const {
  std::vector<FeederResult> results(feeders_.size());
  visit_in_parallel(feeders_.size(), thread_count_, [&](std::size_t index) {
    // The last feeders are still in the cache, and each is released while it is.
    const std::size_t feeder = feeders_.size() - 1 - index;
    results[feeder] = feeders_[feeder].apply_correction(*pass.feeders[feeder], pass.corrections[feeder]);
    pass.feeders[feeder].reset();
  });
  return results;
}

NetworkEstimator::Pass NetworkEstimator::run_first_pass(std::span<const std::vector<grid::Reading>> readings) const {
  return run_pass([&](std::size_t feeder) {
    std::vector<std::shared_ptr<const ZonePass>> zones(feeders_[feeder].get_plan().zones.size());
    for (Index zone = 0; zone < zones.size(); ++zone) {
      zones[zone] = feeders_[feeder].estimate_zone(zone, readings[feeder]);
    }
    return feeders_[feeder].combine_zones(std::move(zones));
  });
}

std::vector<FeederResult> NetworkEstimator::estimate(std::span<const std::vector<grid::Reading>> readings) const {
  return apply_corrections(run_first_pass(readings));
}

std::vector<FeederResult> NetworkEstimator::estimate_until_converged(
    std::span<const std::vector<grid::Reading>> readings) const {
  Pass pass = run_first_pass(readings);
  // A trust region: the damping falls while steps stay short, and one that is long, fits worse or leaves the first
  // pass's error bars is discarded.
  const std::vector<FeederResult> first_results = apply_corrections(pass);
  std::vector<FeederResult> results = first_results;
  double damping_scale = 1;
  int discarded_count = 0;
  for (int count = 1; count < kPassLimit && discarded_count < kDiscardLimit; ++count) {
    Pass next = run_pass(
        [&](std::size_t feeder) {
          return std::make_shared<FeederPass>(
              repeat_feeder_step(*pass.feeders[feeder], pass.corrections[feeder], damping_scale));
        },
        damping_scale);
    std::vector<FeederResult> next_results = apply_corrections(next);
    const double change = compute_largest_change(results, next_results).distance_pu;
    // The cost of readings at undetermined buses varies by itself, so it cannot judge a short step.
    const bool fits_worse = change > kOnePassAccuracy && compute_cost(next_results) > compute_cost(results) + 1;
    if (change > kTrustRadius || compute_largest_change(first_results, next_results).sigma_count > kDriftSigmaCount ||
        fits_worse) {
      ++discarded_count;
      damping_scale *= kRelaxation * kRelaxation;
      continue;
    }
    pass = std::move(next);
    results = std::move(next_results);
    if (change < kConvergenceTolerance) break;
    if (discarded_count == 0) damping_scale = std::max(damping_scale / kRelaxation, kSmallestDampingScale);
  }
  return results;
}

}  // namespace gridse::estimation
