#include "calibration/plan_elements.h"

#include "estimation/rows/circuit.h"

namespace gridse::calibration {
namespace {

template <typename Predicate>
void clear_elements(grid::FeederPlan& plan, const Predicate& is_selected) {
  const auto clear_member = [&](auto& elements, auto member) {
    for (auto& element : elements) {
      if (is_selected(element.id)) element.*member = {};
    }
  };
  for (grid::ZonePlan& zone : plan.zones) {
    clear_member(zone.buses, &grid::PlanBus::systematic_sigma);
    clear_member(zone.branches, &grid::PlanBranch::correction);
    clear_member(zone.appliances, &grid::PlanAppliance::has_wrong_status);
    clear_member(zone.sensors, &grid::PlanSensor::correction);
  }
}

void extract_zone(const grid::ZonePlan& zone, std::vector<Id>& ids, Calibration& calibration) {
  for (const grid::PlanBus& bus : std::span(zone.buses).first(zone.owned_bus_count)) {
    if (!bus.is_energized) continue;
    ids.push_back(bus.id);
    if (bus.systematic_sigma > 0)
      calibration.buses.push_back({bus.id, bus.systematic_sigma, get_row_key(zone, bus).conductor});
  }
  for (const grid::PlanBranch& branch : zone.branches) {
    if (!is_fitted(zone, branch)) continue;
    ids.push_back(branch.id);
    if (!branch.correction) continue;
    const grid::RowKey key = get_row_key(zone, branch);
    calibration.branches.push_back({branch.id, key.leg, *branch.correction,
                                    std::complex<float>(estimation::compute_series_impedance(branch)),
                                    static_cast<float>(estimation::compute_magnitude(branch.ratio)), key.conductor});
  }
  for (const grid::PlanAppliance& appliance : zone.appliances) {
    if (appliance.kind != grid::ApplianceKind::kShunt || !zone.buses[zone.nodes[appliance.node].bus].is_energized)
      continue;
    ids.push_back(appliance.id);
    if (appliance.has_wrong_status && (calibration.shunts.empty() || calibration.shunts.back().id != appliance.id))
      calibration.shunts.push_back({appliance.id, !appliance.is_connected});
  }
  for (const grid::PlanSensor& sensor : zone.sensors) {
    if (!find_sensor_bus(zone, sensor)) continue;
    ids.push_back(sensor.id);
    if (sensor.correction != grid::SensorCorrection())
      calibration.sensors.push_back(
          {sensor.id, sensor.correction, get_object_id(zone, sensor), get_row_key(zone, sensor).conductor});
  }
}

}  // namespace

Id get_object_id(const grid::ZonePlan& zone, const grid::PlanSensor& sensor) {
  if (is_flow(sensor)) return zone.branches[sensor.object].id;
  return sensor.kind == grid::SensorKind::kAppliancePower ? zone.appliances[sensor.object].id
                                                          : zone.nodes[sensor.object].id;
}

grid::FeederPlan remove_calibration(grid::FeederPlan plan) {
  clear_elements(plan, [](Id /*id*/) { return true; });
  return plan;
}

Proposal extract_calibration(const grid::FeederPlan& plan) {
  Proposal unsorted;
  for (const grid::ZonePlan& zone : plan.zones) extract_zone(zone, unsorted.element_ids, unsorted.calibration);
  Proposal proposal{plan.id, unsorted.element_ids};
  std::ranges::sort(proposal.element_ids);
  proposal.element_ids.erase(std::ranges::unique(proposal.element_ids).begin(), proposal.element_ids.end());
  merge_proposals({&unsorted, 1}, proposal.calibration);
  return proposal;
}

grid::FeederPlan replace_calibration(const Proposal& proposal, grid::FeederPlan plan) {
  clear_elements(plan, [&](Id id) { return std::ranges::binary_search(proposal.element_ids, id); });
  return *apply_calibration(proposal.calibration, std::make_shared<const grid::FeederPlan>(std::move(plan)));
}

}  // namespace gridse::calibration
