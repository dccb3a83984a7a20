#include "offline/snapshot_estimator.h"

#include <algorithm>

#include "common/parallel_for.h"
#include "conductors/conductor_plan.h"
#include "results/phase_values.h"

namespace gridse::offline {
namespace {

std::size_t count_nodes(const grid::NetworkPlan& plan, std::span<const std::size_t> feeder_indices) {
  std::size_t node_count = 0;
  for (const std::size_t index : feeder_indices) {
    for (const grid::ZonePlan& zone : plan.feeders[index].plan->zones) {
      results::visit_node_conductors(zone.get_owned_nodes(), [&](auto) { ++node_count; });
    }
  }
  return node_count;
}

std::map<Id, Index> map_substation_areas(const grid::AreaSubstations& areas) {
  std::map<Id, Index> substation_areas;
  for (Index area = 0; area < areas.size(); ++area) {
    std::ranges::for_each(areas[area], [&](Id id) { substation_areas[id] = area; });
  }
  return substation_areas;
}

// Returns the groups of a cluster with `areas`. A substation that no area lists belongs to area 0.
estimation::AreaLayout build_area_layout(const grid::NetworkPlan& plan, const grid::AreaSubstations& areas) {
  if (areas.size() < 2) {
    return {};
  }
  std::map<Id, estimation::AreaLayout::Group> substations;
  for (const auto& [id, area] : map_substation_areas(areas)) {
    substations[id].area = area;
  }
  for (std::size_t index = 0; index < plan.feeders.size(); ++index) {
    substations[plan.feeders[index].substation_id].factor_indices.push_back(index);
  }
  estimation::AreaLayout layout{.area_count = static_cast<Index>(areas.size())};
  for (const auto& [id, group] : substations) {
    if (group.factor_indices.size() > 1 &&
        estimation::should_group_feeders(areas.size(), count_nodes(plan, group.factor_indices))) {
      layout.groups.push_back(group);
    } else {
      std::ranges::for_each(group.factor_indices,
                            [&](std::size_t index) { layout.groups.push_back({group.area, {index}}); });
    }
  }
  std::ranges::sort(layout.groups);
  return layout;
}

}  // namespace

std::vector<ZoneEstimate> SnapshotEstimate::list_zones() const {
  std::vector<ZoneEstimate> zones;
  for (std::size_t feeder_index = 0; feeder_index < plan.feeders.size(); ++feeder_index) {
    const grid::PlannedFeeder& feeder = plan.feeders[feeder_index];
    std::span<const grid::Reading> remaining_readings = readings[feeder_index];
    for (std::size_t zone_index = 0; zone_index < feeder.plan->zones.size(); ++zone_index) {
      const grid::ZonePlan& zone = feeder.plan->zones[zone_index];
      zones.push_back(
          {feeder, zone, results[feeder_index].zones[zone_index], remaining_readings.first(zone.sensors.size())});
      remaining_readings = remaining_readings.subspan(zone.sensors.size());
    }
  }
  return zones;
}

SnapshotEstimator::SnapshotEstimator(const grid::Network& network, const SolverOptions& options)
    : loaded_network_(&network),
      options_(options),
      planner_(network, options.planner, options.thread_count, map_substation_areas(options.areas)),
      conductor_network_(network.is_three_phase ? std::make_shared<conductors::ConductorNetwork>(network) : nullptr),
      plan_(expand_plan()),
      estimator_(get_plan().get_feeder_plans(), options.estimator, options.thread_count),
      learner_(network.tolerances),
      freeze_detector_(network.sensors.size() * (network.is_three_phase ? grid::kPhaseCount : 1), /*stream_count=*/1),
      tolerances_(grid::apply_fixed_tolerances(network.tolerances)) {}

void SnapshotEstimator::set_topology(const grid::TopologyChange& change, const grid::ElementIndex& index) {
  if (change == change_) {
    return;
  }
  if (!changed_network_) {
    changed_network_ = *loaded_network_;
  }
  grid::apply_topology_change(inverse_change_, index, *changed_network_);
  inverse_change_ = grid::apply_topology_change(change, index, *changed_network_);
  change_ = change;
  planner_.replan_network(*changed_network_);
  if (conductor_network_) conductor_network_->set_topology(change);
  update_plans();
}

void SnapshotEstimator::set_calibration(calibration::Calibration calibration) {
  calibration_ = std::move(calibration);
  calibrated_plans_.clear();
  update_plans();
}

void SnapshotEstimator::set_tolerances(const grid::Tolerances& tolerances) {
  tolerances_ = grid::apply_fixed_tolerances(loaded_network_->tolerances, tolerances);
}

grid::NetworkPlan SnapshotEstimator::expand_plan() const {
  grid::NetworkPlan plan = planner_.get_plan();
  if (!conductor_network_) return plan;
  visit_in_parallel(plan.feeders.size(), options_.thread_count, [&](std::size_t index) {
    plan.feeders[index] =
        conductors::expand_feeder(*conductor_network_, plan.feeders[index], !options_.estimator.reject_bad_data);
  });
  return plan;
}

void SnapshotEstimator::update_plans() {
  plan_ = expand_plan();
  if (calibration_ != calibration::Calibration()) {
    const auto previous = std::exchange(calibrated_plans_, {});
    for (grid::PlannedFeeder& feeder : plan_.feeders) {
      const auto match = previous.find(feeder.plan);
      auto& calibrated = calibrated_plans_[feeder.plan];
      calibrated = match == previous.end() ? calibration::apply_calibration(calibration_, feeder.plan) : match->second;
      feeder.plan = calibrated;
    }
  }
  estimator_.update_plans(plan_.get_feeder_plans());
  step_sensors_ = list_step_sensors(plan_);
}

std::vector<grid::StepSensor> SnapshotEstimator::list_step_sensors(const grid::NetworkPlan& plan) {
  std::vector<grid::StepSensor> sensors;
  for (const grid::PlannedFeeder& feeder : plan.feeders) {
    std::ranges::copy(grid::list_step_sensors(*feeder.plan, feeder.list_reading_indices()),
                      std::back_inserter(sensors));
  }
  return sensors;
}

void SnapshotEstimator::mark_steps(std::span<grid::Reading> readings) {
  ++snapshot_count_;
  for (const grid::StepSensor& sensor : step_sensors_) {
    step_detector_.add_reading(sensor, snapshot_count_, readings[sensor.sensor]);
  }
  for (const auto& [sensor, step] : step_detector_.get_steps()) {
    step.mark_reading(readings[sensor]);
  }
}

SnapshotEstimate SnapshotEstimator::estimate_snapshot(std::vector<grid::Reading> readings) {
  const estimation::AreaLayout layout = build_area_layout(get_plan(), options_.areas);
  if (options_.estimator.reject_bad_data) {
    freeze_detector_.mark_snapshot(readings);
    mark_steps(readings);
    std::ranges::for_each(readings, &grid::Reading::drop_if_frozen);
  }
  SnapshotEstimate estimate{get_plan(), get_plan().split_readings(readings)};
  estimate.conductor_network = conductor_network_;
  for (int remaining_count = std::exchange(round_limit_, 1); remaining_count > 0; --remaining_count) {
    estimate.results = options_.converge ? estimator_.estimate_until_converged(estimate.readings, tolerances_)
                                         : estimator_.estimate(estimate.readings, tolerances_, layout);
    if (!options_.estimator.reject_bad_data) {
      break;
    }
    estimate.tolerances = tolerances_;
    estimation::Evidence evidence;
    for (const estimation::FeederResult& result : estimate.results) {
      evidence += result.evidence;
    }
    tolerances_ = learner_.add_snapshot(tolerances_, evidence).value_or(tolerances_);
    if (tolerances_ == estimate.tolerances) {
      break;
    }
  }
  return estimate;
}

}  // namespace gridse::offline
