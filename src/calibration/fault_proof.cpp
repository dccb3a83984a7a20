#include "calibration/fault_proof.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <ranges>
#include <set>

#include "calibration/fit.h"
#include "calibration/plan_elements.h"
#include "estimation/error_model/constants.h"

namespace gridse::calibration {
namespace {

// The prior of an appliance is against the reading of a real overload too. From the highest prior odds of such a
// reading, it takes other readings that contradict it by about 4 standard deviations to reach this probability.
constexpr double kListedOverloadFaultProbability = 0.99;

// The row of a rejected injection has the mean of its prior.
bool exceeds_prior(const grid::Reading& reading, const estimation::RowWeight& weight) {
  double excess = 0;
  for (std::size_t component = 0; component < 2; ++component) {
    if (reading.is_usable(component))
      excess += estimation::square(reading.value[component]) - estimation::square(weight.mean[component]);
  }
  return excess > 0;
}

boost::unordered_flat_set<Id> collect_element_ids(const grid::FeederPlan& plan) {
  boost::unordered_flat_set<Id> ids;
  const auto insert_ids = [&](const auto& elements) {
    for (const auto& element : elements) ids.insert(element.id);
  };
  for (const grid::ZonePlan& zone : plan.zones) {
    insert_ids(zone.buses);
    insert_ids(zone.branches);
    insert_ids(zone.appliances);
    insert_ids(zone.sensors);
  }
  return ids;
}

// Any open branch may in truth be closed, so each of its ends gets an unknown injection. The published flows at the
// borders are left out: where the other side cannot judge a rejected flow, they only repeat the feeder's own value.
MeanEstimate estimate_with_ties(const Layout& layout, MeanSnapshot snapshot, const grid::Tolerances& tolerances) {
  for (auto& [voltage, power] : snapshot.boundary_readings) power = {};
  return estimate_mean(layout, add_tie_injections(layout.plan), snapshot, tolerances);
}

// Returns the IDs of the shunts that may have switched: each of the largest ones alone, and all that have one status.
std::set<std::vector<Id>> list_shunt_groups(const grid::FeederPlan& plan) {
  // Each group costs one estimate.
  constexpr std::size_t kSingleShuntLimit = 8;
  std::map<Id, double> admittances;
  std::array<std::set<Id>, 2> ids_by_status;
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanAppliance& appliance : zone.appliances) {
      if (appliance.kind != grid::ApplianceKind::kShunt) continue;
      admittances[appliance.id] += estimation::compute_magnitude(appliance.admittance);
      ids_by_status[appliance.is_connected ? 1 : 0].insert(appliance.id);
    }
  }
  std::vector<std::pair<Id, double>> shunts(admittances.begin(), admittances.end());
  std::ranges::stable_sort(shunts, std::greater(), &std::pair<Id, double>::second);
  std::set<std::vector<Id>> groups;
  for (const auto& [id, admittance] : shunts | std::views::take(kSingleShuntLimit)) groups.insert({id});
  for (const std::set<Id>& ids : ids_by_status) {
    if (!ids.empty()) groups.emplace(ids.begin(), ids.end());
  }
  return groups;
}

bool has_rejected_shunt(const grid::FeederPlan& plan, const MeanEstimate& estimate) {
  return std::ranges::any_of(plan.zones, [&](const grid::ZonePlan& zone) {
    return std::ranges::any_of(zone.appliances, [&](const grid::PlanAppliance& appliance) {
      return appliance.kind == grid::ApplianceKind::kShunt &&
             estimate.get_fault_probability(get_row_key(zone, appliance)) > kListedFaultProbability;
    });
  });
}

// `shunt_ids` is ascending.
grid::FeederPlan switch_shunts(grid::FeederPlan plan, std::span<const Id> shunt_ids) {
  for (grid::ZonePlan& zone : plan.zones) {
    for (grid::PlanAppliance& appliance : zone.appliances)
      appliance.has_wrong_status = std::ranges::binary_search(shunt_ids, appliance.id);
  }
  return plan;
}

}  // namespace

bool suspects_switch_state(std::span<const estimation::ZoneResult> zones) {
  return std::ranges::any_of(zones, [](const estimation::ZoneResult& zone) {
    return zone.suspicion && zone.suspicion->reason == estimation::SuspectReason::kSwitchState;
  });
}

grid::FeederPlan add_tie_injections(grid::FeederPlan plan) {
  // An appliance's ID is the key of its variables and of its row weight, so it must be unique in the feeder.
  auto allocate_id = [used_ids = collect_element_ids(plan), id = kAuxiliaryId]() mutable {
    ++id;
    while (used_ids.contains(id)) ++id;
    return id;
  };
  for (grid::ZonePlan& zone : plan.zones) {
    const auto couplings = zone.couplings ? std::make_shared<grid::ZoneCouplings>(*zone.couplings) : nullptr;
    zone.couplings = couplings;
    for (const grid::PlanBranch& branch : zone.branches) {
      for (const grid::BranchEnd& end : branch.ends) {
        if (branch.is_closed() || !end.bus || *end.bus >= zone.owned_bus_count) continue;
        if (couplings && couplings->conductors[*end.bus].is_neutral) continue;
        if (couplings) couplings->legs.push_back({.number = 1, .voltage = {{*end.bus, 1}}});
        zone.nodes.push_back({kAuxiliaryId, *end.bus, end.u_rated});
        zone.appliances.push_back(
            {allocate_id(), grid::ApplianceKind::kGenerator, static_cast<Index>(zone.nodes.size() - 1), true});
      }
    }
  }
  return plan;
}

// The borders of a busbar confirm its estimate even if its feeders have no voltage sensor. Only the published passes
// know of those. Without one, they are suspect unless the error is within their error bars.
bool FaultProof::is_covered_by_published_sigma(std::size_t index) const {
  const LayoutSensor& entry = layout_.sensors[index];
  const grid::ZonePlan& zone = layout_.plan.zones[entry.zone];
  return zone.buses[*find_sensor_bus(zone, layout_.get_sensor(entry))].scope == grid::BusScope::kSubstation &&
         std::abs(averages_.sensors[index][0].mean) <
             (estimation::kAlternativeSigmaCount + 1) * std::sqrt(averages_.phasors[entry.voltage].variance);
}

// The sweeps can settle on a rejected sensor although a shunt's other status fits all readings, above all with
// ammeters, which do not show the sign of a reactive power. That status is no explanation if it gets another row
// rejected.
bool FaultProof::is_explained_by_shunts(grid::RowKey key) {
  // Some phases of a shunt are rejected, or its zone is suspect. The fit has not corrected that status.
  if (has_rejected_shunt(layout_.plan, estimate_)) return true;
  if (!estimates_with_switched_shunts_) {
    estimates_with_switched_shunts_.emplace();
    for (const std::vector<Id>& ids : list_shunt_groups(layout_.plan))
      estimates_with_switched_shunts_->push_back(
          estimate_mean(layout_, switch_shunts(layout_.plan, ids), snapshot_, tolerances_));
  }
  const auto is_newly_rejected = [&](const estimation::RowWeight& weight) {
    return weight.fault_probability > kListedFaultProbability &&
           estimate_.get_fault_probability(weight.get_key()) <= kListedFaultProbability;
  };
  return std::ranges::any_of(*estimates_with_switched_shunts_, [&](const MeanEstimate& estimate) {
    return estimate.get_fault_probability(key) <= kListedFaultProbability &&
           std::ranges::none_of(estimate.weights, is_newly_rejected);
  });
}

bool FaultProof::is_fault_proven(std::size_t index) {
  const grid::PlanSensor& sensor = layout_.get_sensor(layout_.sensors[index]);
  const grid::RowKey key = layout_.get_key(layout_.sensors[index]);
  const estimation::RowWeight* const weight = estimate_.find_weight(key);
  if (weight == nullptr || weight->fault_probability <= kListedFaultProbability ||
      suspects_switch_state(estimate_.zones) || estimate_.is_unproven(sensor.id) || is_explained_by_shunts(key))
    return false;
  if (is_injection(sensor))
    return weight->fault_probability > kListedOverloadFaultProbability ||
           !exceeds_prior(snapshot_.readings[index], *weight);
  if (!is_flow(sensor)) return !is_covered_by_published_sigma(index);
  if (!estimate_with_ties_) estimate_with_ties_ = estimate_with_ties(layout_, snapshot_, tolerances_);
  return estimate_with_ties_->get_fault_probability(key) > kListedFaultProbability;
}

std::vector<grid::RowKey> list_unproven_voltages(grid::FeederPlan plan, const Sample& sample) {
  const Layout layout(std::move(plan));
  const History history = start_history(layout, sample);
  MeanSnapshot snapshot(layout, history, history.window);
  // The published borders rest on the rejections that are in question.
  std::ranges::fill(snapshot.boundary_readings, std::array<grid::Reading, 2>());
  const MeanEstimate estimate =
      estimate_mean(layout, layout.plan, snapshot, restore_fault_probabilities(sample.tolerances));
  const bool may_have_outage = suspects_switch_state(sample.results);
  std::vector<grid::RowKey> keys;
  for (const LayoutSensor& entry : layout.sensors) {
    const grid::PlanSensor& sensor = layout.get_sensor(entry);
    const grid::Reading& reading = sample.readings[entry.reading];
    if (sensor.kind != grid::SensorKind::kVoltage || !reading.is_usable(0)) continue;
    if (estimate.get_fault_probability(layout.get_key(entry)) <= kListedFaultProbability ||
        estimate.is_unproven(sensor.id) || (may_have_outage && reading.value[0] < estimation::kDeadVoltage))
      keys.push_back(layout.get_key(entry));
  }
  return keys;
}

}  // namespace gridse::calibration
