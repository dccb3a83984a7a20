#include "estimation/report/switch_diagnosis.h"

#include <set>

#include "common/disjoint_sets.h"

namespace gridse::estimation {
namespace {

constexpr double kDeadVoltage = 0.2;  // pu
constexpr double kSignificantSigmaCount = 6;

constexpr double kOpenTieFlowFraction = 0.5;

// Connected buses of which none reads a voltage.
struct Section {
  int zero_reading_count = 0;
  bool has_load = false;
  std::set<Id> boundary;  // the branches to buses that do

  // One zero reading is a failed sensor, unless nothing else shows that the section is supplied.
  [[nodiscard]] bool is_dead() const { return zero_reading_count > (has_load || boundary.size() > 1 ? 1 : 0); }
};

bool exceeds_charging_flow(const grid::Reading& reading, const grid::PlanBranch& branch) {
  const double charging = 2 * compute_magnitude(branch.admittance[0][0] + branch.admittance[1][1]);
  return std::ranges::any_of(std::array{0, 1}, [&](int component) {
    return std::abs(reading.value[component]) >
           charging + (kSignificantSigmaCount * std::sqrt(reading.variance[component]));
  });
}

// Groups the buses that closed branches connect without passing an excluded bus.
DisjointSets find_sections(const FeederEvidence& evidence, const std::vector<bool>& is_excluded) {
  DisjointSets sections(evidence.buses.size());
  for (const auto& [branch, from, to] : evidence.closed_branches) {
    if (!is_excluded[from] && !is_excluded[to]) sections.merge_sets(from, to);
  }
  return sections;
}

Suspicion name_switch_of_live_section(const FeederEvidence& evidence, Index live_vertex) {
  DisjointSets sections = find_sections(evidence, std::vector<bool>(evidence.buses.size()));
  for (const auto& [branch_id, vertex] : evidence.open_branch_ends) {
    if (sections.find_root(vertex) == sections.find_root(live_vertex)) return {SuspectReason::kSwitchState, branch_id};
  }
  return {SuspectReason::kSwitchState};
}

}  // namespace

bool contradicts_switch_state(const grid::ZonePlan& plan, std::span<const grid::Reading> readings) {
  const bool is_energized = std::ranges::all_of(plan.buses, &grid::PlanBus::is_energized);
  for (std::size_t index = 0; index < readings.size(); ++index) {
    const grid::PlanSensor& sensor = plan.sensors[index];
    if (sensor.kind == grid::SensorKind::kVoltage && readings[index].is_usable(0)) {
      const bool is_live = readings[index].value[0] >= kDeadVoltage;
      if (is_live != (is_energized || plan.buses[plan.nodes[sensor.object].bus].is_energized)) return true;
    } else if (sensor.kind >= grid::SensorKind::kBranchPower) {
      const grid::PlanBranch& branch = plan.branches[sensor.object];
      if (!branch.is_closed() && exceeds_charging_flow(readings[index], branch)) return true;
    }
  }
  return false;
}

std::optional<Suspicion> find_closed_switch(const FeederEvidence& evidence) {
  for (const auto& [branch, sensor, reading] : evidence.branch_readings) {
    if (!branch->is_closed() && exceeds_charging_flow(reading, *branch))
      return Suspicion{SuspectReason::kSwitchState, branch->id};
  }
  for (const FeederEvidence::Rejection& rejection : evidence.rejections) {
    if (rejection.cause != FaultCause::kClosedSwitch) continue;
    for (const auto& [branch_id, vertex] : evidence.open_branch_ends) {
      if (vertex == rejection.vertex) return Suspicion{SuspectReason::kSwitchState, branch_id};
    }
  }
  return std::nullopt;
}

std::optional<Suspicion> find_open_tie(const FeederEvidence& evidence, const BorderFactor& feeder_factor) {
  const auto find_own_voltage = [&](Index vertex) -> std::optional<Complex> {
    if (evidence.buses[vertex].scope != grid::BusScope::kSubstation) return std::nullopt;
    const auto position = std::ranges::find(feeder_factor.bus_ids, evidence.buses[vertex].id);
    if (position == feeder_factor.bus_ids.end()) return std::nullopt;
    return feeder_factor.voltages[position - feeder_factor.bus_ids.begin()];
  };
  std::optional<Suspicion> suspicion;
  double smallest_fraction = kOpenTieFlowFraction;
  for (const auto& [branch, from, to] : evidence.closed_branches) {
    const std::optional<Complex> own_from = find_own_voltage(from);
    const std::optional<Complex> own_to = find_own_voltage(to);
    if (!own_from || !own_to) continue;
    const double fraction = compute_magnitude(*own_from - branch->ratio * *own_to) /
                            compute_magnitude(evidence.voltages[from] - branch->ratio * evidence.voltages[to]);
    if (fraction < smallest_fraction) {
      smallest_fraction = fraction;
      suspicion = {SuspectReason::kSwitchState, branch->id};
    }
  }
  return suspicion;
}

std::optional<Suspicion> find_wrong_energization(const FeederEvidence& evidence) {
  std::vector<Index> dead_vertices;
  std::vector<bool> is_live(evidence.buses.size());
  for (const auto& [vertex, magnitude, variance] : evidence.voltage_readings) {
    if (!evidence.buses[vertex].is_energized) {
      if (magnitude >= kDeadVoltage) return name_switch_of_live_section(evidence, vertex);
    } else if (magnitude < kDeadVoltage) {
      dead_vertices.push_back(vertex);
    } else {
      is_live[vertex] = true;
    }
  }
  if (dead_vertices.empty()) return std::nullopt;

  DisjointSets groups = find_sections(evidence, is_live);
  std::vector<Section> sections(evidence.buses.size());
  for (const Index vertex : dead_vertices) ++sections[groups.find_root(vertex)].zero_reading_count;
  for (const Index vertex : evidence.loaded_vertices) sections[groups.find_root(vertex)].has_load = true;
  for (const auto& [branch, from, to] : evidence.closed_branches) {
    if (is_live[from] != is_live[to]) sections[groups.find_root(is_live[from] ? to : from)].boundary.insert(branch->id);
  }
  const auto dead = std::ranges::find_if(sections, &Section::is_dead);
  if (dead == sections.end()) return std::nullopt;
  return Suspicion{SuspectReason::kSwitchState,
                   dead->boundary.empty() ? std::nullopt : std::optional(*dead->boundary.begin())};
}

}  // namespace gridse::estimation
