#include "estimation/network_estimator.h"

#include <atomic>
#include <future>

#include "estimation/repeated_step.h"
#include "estimation/substation_solver.h"

namespace gridse::estimation {
namespace {

constexpr double kConvergenceTolerance = 1e-10;
constexpr int kPassLimit = 30;

// Returns the largest change of a published voltage, in pu.
double compute_largest_change(std::span<const FeederResult> before, std::span<const FeederResult> after) {
  double largest = 0;
  for (std::size_t feeder = 0; feeder < before.size(); ++feeder) {
    for (std::size_t zone = 0; zone < before[feeder].zones.size(); ++zone) {
      for (std::size_t bus = 0; bus < before[feeder].zones[zone].buses.size(); ++bus) {
        const auto get_voltage = [&](std::span<const FeederResult> results) {
          const BusEstimate& estimate = results[feeder].zones[zone].buses[bus];
          return std::polar(estimate.u_pu, estimate.status == BusStatus::kEstimated ? estimate.u_angle : 0);
        };
        largest = std::max(largest, compute_magnitude(get_voltage(after) - get_voltage(before)));
      }
    }
  }
  return largest;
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
  feeders_.clear();
  for (const auto& plan : plans) feeders_.push_back(previous.try_emplace(plan.get(), plan, options_).first->second);
}

void NetworkEstimator::visit_feeders(const std::function<void(std::size_t)>& visit) const {
  std::atomic<std::size_t> next = 0;
  const auto visit_remaining = [&] {
    for (std::size_t feeder = next++; feeder < feeders_.size(); feeder = next++) visit(feeder);
  };
  std::vector<std::future<void>> threads;
  while (threads.size() + 1 < std::min<std::size_t>(thread_count_, feeders_.size())) {
    threads.push_back(std::async(std::launch::async, visit_remaining));
  }
  visit_remaining();
  for (std::future<void>& thread : threads) thread.get();
}

NetworkEstimator::Pass NetworkEstimator::run_pass(
    const std::function<std::shared_ptr<const FeederPass>(std::size_t)>& run_feeder) const {
  Pass pass;
  pass.feeders.resize(feeders_.size());
  pass.results.resize(feeders_.size());
  std::vector<const BorderFactor*> factors(feeders_.size());
  visit_feeders([&](std::size_t feeder) {
    pass.feeders[feeder] = run_feeder(feeder);
    factors[feeder] = &get_border_factor(*pass.feeders[feeder]);
  });
  pass.corrections = solve_substation(factors, options_);
  visit_feeders([&](std::size_t feeder) {
    pass.results[feeder] = feeders_[feeder].apply_correction(*pass.feeders[feeder], pass.corrections[feeder]);
  });
  return pass;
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
  return run_first_pass(readings).results;
}

std::vector<FeederResult> NetworkEstimator::estimate_until_converged(
    std::span<const std::vector<grid::Reading>> readings) const {
  Pass pass = run_first_pass(readings);
  for (int count = 1; count < kPassLimit; ++count) {
    Pass next = run_pass([&](std::size_t feeder) {
      return std::make_shared<FeederPass>(repeat_feeder_step(*pass.feeders[feeder], pass.corrections[feeder]));
    });
    const double change = compute_largest_change(pass.results, next.results);
    pass = std::move(next);
    if (change < kConvergenceTolerance) break;
  }
  return std::move(pass.results);
}

}  // namespace gridse::estimation
