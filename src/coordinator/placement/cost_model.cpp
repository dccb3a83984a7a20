#include "coordinator/placement/cost_model.h"

#include <cmath>

#include "estimation/median.h"

namespace gridse::protocol {
namespace {

// The weight of one report in the exponential averages.
constexpr double kSpeedWeight = 0.5;
constexpr double kCostWeight = 0.25;
// Scaling all factors and speeds alike changes no CPU time, so each factor decays slowly toward 1.
constexpr double kFactorDecay = 0.99;
// The ratio by which an estimate must differ from the stored value.
constexpr double kDeadband = 1.2;

// Returns `stored` within the deadband, and approaches `estimate` beyond it. The result is continuous, so that noise
// which just crosses the edge changes it only slightly.
std::optional<double> apply_deadband(std::optional<double> estimate, std::optional<double> stored) {
  if (!estimate || !stored) {
    return estimate ? estimate : stored;
  }
  const double ratio = *estimate / *stored;
  const double distance = std::max(1.0, std::abs(std::log(ratio)) / std::log(kDeadband));
  return *stored * std::pow(ratio, 1 - (1 / (distance * distance)));
}

double get_stored_factor(const Placement& placement, Id feeder_id) {
  const FeederPlacement* feeder = find_feeder_placement(placement, feeder_id);
  return feeder == nullptr ? 1 : feeder->cost_factor();
}

}  // namespace

void CostModel::add_report(const std::string& worker, const CostReport& report, const Placement& placement) {
  std::vector<double> log_speeds;
  for (const CostReport::Entry& entry : report.entries()) {
    log_speeds.push_back(
        std::log(get_stored_factor(placement, entry.feeder_id()) / entry.microseconds_per_planned_cost()));
  }
  if (log_speeds.empty()) {
    return;
  }
  const double log_speed = estimation::compute_median(log_speeds);
  WorkerEstimate& estimate = workers_.try_emplace(worker, WorkerEstimate{log_speed}).first->second;
  estimate = {std::lerp(estimate.log_speed, log_speed, kSpeedWeight), static_cast<double>(report.core_count())};
  for (const CostReport::Entry& entry : report.entries()) {
    const double stored_factor = get_stored_factor(placement, entry.feeder_id());
    double& log_factor = log_cost_factors_.try_emplace(entry.feeder_id(), std::log(stored_factor)).first->second;
    log_factor =
        kFactorDecay * std::lerp(log_factor, log_speed + std::log(entry.microseconds_per_planned_cost()), kCostWeight);
  }
}

PlacementProblem CostModel::make_problem(const Layout& layout, std::span<const NodeDescription> workers,
                                         const Placement& placement) const {
  PlacementProblem problem;
  for (const FeederLayout& feeder : layout.feeders()) {
    const auto entry = log_cost_factors_.find(feeder.feeder_id());
    const auto factor =
        apply_deadband(entry == log_cost_factors_.end() ? std::nullopt : std::optional(std::exp(entry->second)),
                       get_stored_factor(placement, feeder.feeder_id()));
    problem.feeders.push_back({feeder.feeder_id(), static_cast<double>(feeder.cost()), factor.value(), feeder.area()});
  }

  std::map<std::string_view, std::optional<double>> capacities;
  for (const auto& [worker, capacity] : placement.capacities()) {
    capacities[placement.workers().at(worker)] = capacity;
  }
  for (const auto& [name, estimate] : workers_) {
    capacities[name] = apply_deadband(std::exp(estimate.log_speed) * estimate.core_count, capacities[name]);
  }
  std::vector<double> known_capacities;
  std::ranges::transform(capacities, std::back_inserter(known_capacities),
                         [](const auto& entry) { return entry.second.value(); });
  const double default_capacity = known_capacities.empty() ? 1 : estimation::compute_median(known_capacities);
  for (const NodeDescription& worker : workers) {
    const std::optional<double> capacity = capacities[worker.name];
    problem.workers.push_back({worker, capacity.value_or(default_capacity), capacity.has_value()});
  }
  return problem;
}

}  // namespace gridse::protocol
