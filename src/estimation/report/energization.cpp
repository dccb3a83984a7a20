#include "estimation/report/energization.h"

#include <map>

#include "estimation/error_model/constants.h"
#include "estimation/report/rounding.h"
#include "grid/couplings.h"
#include "grid/planning/branch_model.h"

namespace gridse::estimation {
namespace {

using grid::SensorKind;

// No other reading checks the voltmeter of a backfed conductor.
constexpr double kUncheckedVoltageSigma = kVoltageFaultSize / 2;

// What the measured readings of a de-energized section say about its supply.
struct SectionReadings {
  int live_count = 0;  // voltages that are not zero
  int dead_count = 0;  // zero voltages
  bool has_flow = false;
  // Of the appliance powers, each in its standard deviations and limited so that no single one dominates.
  int power_count = 0;
  double power_sum = 0;

  // A backfeed explains any magnitude that is too low for a closed switch.
  void add_voltage(double magnitude, bool may_be_backfeed) {
    if (magnitude < kDeadVoltage) {
      ++dead_count;
    } else if (!may_be_backfeed || magnitude >= 1 - kLargestModelError) {
      ++live_count;
    }
  }

  [[nodiscard]] bool has_supply() const {
    const bool has_power = has_flow || (power_sum > 0 && square(power_sum / kVisibleSigmaCount) >= power_count);
    return live_count + static_cast<int>(has_power) > dead_count;
  }
};

using Sections = std::map<Index, SectionReadings>;  // by root

bool is_informative(const grid::PlanSensor& sensor, const grid::Reading& reading) {
  return reading.is_usable(0) && reading.origin == grid::Origin::kMeasured &&
         (sensor.kind != SensorKind::kVoltage || reading.variance[0] <= square(kNonlinearStep));
}

bool is_backfed(const grid::ZonePlan& plan, Index bus) {
  return plan.couplings && plan.couplings->conductors[bus].is_backfed;
}

bool measures_branch(const grid::PlanSensor& sensor) {
  return sensor.kind != SensorKind::kVoltage && sensor.kind != SensorKind::kAppliancePower &&
         sensor.kind != SensorKind::kNodePower;
}

// Whether the sensor shows more than the charging of a branch with an open end.
bool shows_flow(const grid::PlanBranch& branch, const grid::PlanSensor& sensor, const grid::Reading& reading) {
  const bool is_phasor = sensor.kind != SensorKind::kBranchPower && reading.is_usable(1);
  const double flow = compute_magnitude({reading.value[0], is_phasor ? reading.value[1] : 0});
  const double variance = reading.variance[0] + (is_phasor ? reading.variance[1] : 0);
  if (branch.is_closed()) return square(flow / kVisibleSigmaCount) > variance;
  // A flow that no equipment carries, whatever its rating, is a sentinel value.
  if (flow > kHighestAmpacity / grid::compute_base_current(branch.ends[sensor.end].u_rated)) return false;
  return flow >
         (2 * compute_magnitude(branch.admittance[sensor.end][sensor.end])) + std::sqrt(kSuspectChiSquare * variance);
}

Index find_root(const FeederTree& tree, Index zone, Index bus) {
  return tree.vertices[tree.bus_vertices[zone][bus]].root;
}

void add_readings(const FeederTree& tree, const ZoneSolution& zone, Sections& sections) {
  const grid::ZonePlan& plan = *zone.plan;
  for (const grid::Reading* next = zone.readings.data(); const grid::PlanSensor& sensor : plan.sensors) {
    const grid::Reading& reading = *next++;
    if (!is_informative(sensor, reading) || sensor.kind == SensorKind::kNodePower) continue;
    if (measures_branch(sensor) && !plan.branches[sensor.object].is_closed()) continue;
    const bool is_voltage = sensor.kind == SensorKind::kVoltage;
    const Index bus = measures_branch(sensor)
                          ? *plan.branches[sensor.object].ends[0].bus
                          : plan.nodes[is_voltage ? sensor.object : plan.appliances[sensor.object].node].bus;
    if (plan.buses[bus].is_energized) continue;
    SectionReadings& section = sections[find_root(tree, zone.zone, bus)];
    if (is_voltage) {
      section.add_voltage(reading.value[0], is_backfed(plan, bus));
    } else if (measures_branch(sensor)) {
      section.has_flow |= shows_flow(plan.branches[sensor.object], sensor, reading);
    } else {
      const double sigma_count = reading.value[0] / std::sqrt(reading.variance[0]);
      ++section.power_count;
      section.power_sum += std::abs(sigma_count) > kVisibleSigmaCount ? kVisibleSigmaCount : sigma_count;
    }
  }
}

// Returns a suspicion if an open branch has a flow, or ends in a section with a supply.
std::optional<Suspicion> judge_open_branches(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                             Sections& sections, std::span<const Id> loaded_branch_ids) {
  std::optional<Suspicion> suspicion;
  for (const ZoneSolution& zone : zones) {
    for (const grid::PlanBranch& branch : zone.plan->branches) {
      if (branch.is_closed()) continue;
      bool is_loaded = std::ranges::binary_search(loaded_branch_ids, branch.id);
      for (const grid::BranchEnd& end : branch.ends) {
        if (!end.bus) continue;
        const SectionReadings& section = sections[find_root(tree, zone.zone, *end.bus)];
        if (section.has_supply() && !suspicion) suspicion = {SuspectReason::kSwitchState, branch.id};
        // Zero voltages at a de-energized end outvote the branch's sensor.
        is_loaded &= section.dead_count <= section.live_count;
      }
      if (is_loaded) return Suspicion{SuspectReason::kSwitchState, branch.id};
    }
  }
  return suspicion;
}

}  // namespace

void add_border_evidence(const FeederModel& model, std::span<const grid::Reading> readings,
                         std::span<Problem> problems) {
  const FeederTree& tree = model.tree;
  std::vector<bool> has_voltage_reading(tree.vertices.size());  // by root
  for (Index zone = 0; zone < problems.size(); ++zone) {
    const grid::ZonePlan& plan = model.plan->zones[zone];
    // Like an open branch, a de-energized border has no variable that could tell the other feeder.
    const auto is_deenergized_border = [&](const grid::BranchEnd& end) {
      return !plan.buses[*end.bus].is_energized && !tree.vertices[tree.bus_vertices[zone][*end.bus]].is_owned;
    };
    for (const grid::Reading* next = model.select_readings(readings, zone).data();
         const grid::PlanSensor& sensor : plan.sensors) {
      const grid::Reading& reading = *next++;
      if (!is_informative(sensor, reading)) continue;
      if (sensor.kind == SensorKind::kVoltage && reading.value[0] >= kDeadVoltage)
        has_voltage_reading[find_root(tree, zone, plan.nodes[sensor.object].bus)] = true;
      if (!measures_branch(sensor)) continue;
      const grid::PlanBranch& branch = plan.branches[sensor.object];
      if ((!branch.is_closed() || std::ranges::any_of(branch.ends, is_deenergized_border)) &&
          shows_flow(branch, sensor, reading))
        problems[zone].loaded_open_branch_ids.push_back(branch.id);
    }
  }
  for (const FeederBorder& border : model.borders) {
    problems[border.zone].variables[border.current].evidence.sides[border.own_end].has_voltage_reading =
        has_voltage_reading[tree.vertices[border.own_vertex].root];
  }
}

std::vector<std::optional<Suspicion>> check_energization(const FeederModel& model, std::span<const ZoneSolution> zones,
                                                         std::span<const Id> loaded_open_branch_ids) {
  const FeederTree& tree = model.tree;
  Sections sections;
  for (const ZoneSolution& zone : zones) {
    if (std::ranges::count(zone.circuit->bus_variables, kNoIndex) > 0) add_readings(tree, zone, sections);
  }
  if (sections.empty() && loaded_open_branch_ids.empty()) return std::vector<std::optional<Suspicion>>(zones.size());
  std::optional<Suspicion> suspicion = judge_open_branches(tree, zones, sections, loaded_open_branch_ids);
  if (!suspicion && std::ranges::any_of(sections, [](const auto& entry) { return entry.second.has_supply(); }))
    suspicion = {SuspectReason::kSwitchState};
  // Another feeder may have the only sensor of a section, on the closed branch between them.
  std::vector<bool> is_loaded(tree.vertices.size());  // by root
  for (const FeederTree::Vertex& vertex : tree.vertices) {
    if (vertex.branch != nullptr && std::ranges::binary_search(loaded_open_branch_ids, vertex.branch->id))
      is_loaded[vertex.root] = sections[vertex.root].dead_count <= sections[vertex.root].live_count;
  }
  std::vector suspicions(zones.size(), suspicion);
  for (std::size_t index = 0; index < zones.size() && !suspicion; ++index) {
    const auto vertices = std::span(tree.bus_vertices[zones[index].zone]).first(zones[index].plan->owned_bus_count);
    if (std::ranges::any_of(vertices, [&](Index vertex) { return is_loaded[tree.vertices[vertex].root]; }))
      suspicions[index] = {SuspectReason::kSwitchState};
  }
  return suspicions;
}

void report_backfed_conductors(const ZoneSolution& zone, ZoneResult& result) {
  const grid::ZonePlan& plan = *zone.plan;
  if (!plan.couplings || std::ranges::none_of(plan.couplings->conductors, &grid::PlanConductor::is_backfed)) return;
  for (Index bus = 0; bus < plan.buses.size(); ++bus) {
    if (!is_backfed(plan, bus)) continue;
    result.buses[bus] = {BusStatus::kUnobservable, StatusReason::kUnderdetermined};
    if (bus < plan.owned_bus_count && result.status == ZoneStatus::kDeenergized)
      result.status = ZoneStatus::kUnobservable;
  }
  for (Index index = 0; index < plan.sensors.size(); ++index) {
    const grid::PlanChannel& channel = plan.couplings->channels[index];
    const grid::Reading& reading = zone.readings[index];
    if (plan.sensors[index].kind != SensorKind::kVoltage || channel.is_symmetric || channel.voltage.size() != 1 ||
        !is_informative(plan.sensors[index], reading) || reading.value[0] > kHighestVoltage)
      continue;
    // Another zone that holds the bus lacks the reading, and must publish the same.
    const Index bus = channel.voltage[0].index;
    if (!is_backfed(plan, bus) || plan.buses[bus].scope != grid::BusScope::kZone) continue;
    result.buses[bus] =
        round_bus_estimate({BusStatus::kMagnitudeOnly, StatusReason::kNoAngleReference, reading.value[0], 0,
                            std::sqrt(reading.variance[0] + square(kUncheckedVoltageSigma))});
    result.status = ZoneStatus::kFresh;
  }
}

}  // namespace gridse::estimation
