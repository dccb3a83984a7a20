#include "estimation/report/diagnosis.h"

#include "estimation/error_model/constants.h"

namespace gridse::estimation {
namespace {

// A frozen sensor in a dead subtree still reads a voltage.
constexpr int kDeadToLiveRatio = 4;
// About so many readings of the two sides of a border reach a coordinator.
constexpr int kReadingsPerBorder = 8;

// What the readings of a subtree say about its supply.
struct SupplyEvidence {
  int live_count = 0;  // voltages and loads that are not zero
  int dead_count = 0;  // zero voltages
  int idle_count = 0;  // zero loads
  bool is_energized = true;

  void add_appliance(const grid::PlanAppliance& appliance, const grid::Reading& reading) {
    if (!is_energized) return;
    if (is_visible(reading.value[0], reading)) {
      ++live_count;
    } else if (is_visible(kSmallestLoadSpread * appliance.specified_power.value_or(0).real(), reading)) {
      ++idle_count;
    }
  }

  void add_evidence(const SupplyEvidence& other) {
    live_count += other.live_count;
    dead_count += other.dead_count;
    idle_count += other.idle_count;
    is_energized = is_energized && other.is_energized;
  }
};

// Returns a branch that is reported open and has an end at a vertex for which `is_selected` is true.
template <typename Predicate>
std::optional<Id> find_open_branch(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                   const Predicate& is_selected) {
  for (const ZoneSolution& zone : zones) {
    for (const grid::PlanBranch& branch : zone.plan->branches) {
      const auto is_selected_end = [&](const grid::BranchEnd& end) {
        return end.bus && is_selected(tree.bus_vertices[zone.zone][*end.bus]);
      };
      if (!branch.is_closed() && std::ranges::any_of(branch.ends, is_selected_end)) return branch.id;
    }
  }
  return std::nullopt;
}

std::vector<SupplyEvidence> collect_supply_evidence(const FeederTree& tree, std::span<const ZoneSolution> zones) {
  std::vector<SupplyEvidence> evidence(tree.vertices.size());
  for (const ZoneSolution& zone : zones) {
    for (const grid::Reading* next = zone.readings.data(); const grid::PlanSensor& sensor : zone.plan->sensors) {
      const grid::Reading& reading = *next++;
      const bool is_voltage = sensor.kind == grid::SensorKind::kVoltage;
      if (!reading.is_usable(0) || reading.origin != grid::Origin::kMeasured ||
          !(is_voltage || sensor.kind == grid::SensorKind::kAppliancePower))
        continue;
      const Index bus = zone.plan->nodes[is_voltage ? sensor.object : zone.plan->appliances[sensor.object].node].bus;
      SupplyEvidence& entry = evidence[tree.bus_vertices[zone.zone][bus]];
      entry.is_energized = zone.plan->buses[bus].is_energized;
      if (is_voltage) {
        ++(reading.value[0] < kDeadVoltage ? entry.dead_count : entry.live_count);
      } else {
        entry.add_appliance(zone.plan->appliances[sensor.object], reading);
      }
    }
  }
  for (std::size_t vertex = evidence.size(); vertex-- > 0;) {
    if (tree.vertices[vertex].parent != kNoIndex) evidence[tree.vertices[vertex].parent].add_evidence(evidence[vertex]);
  }
  return evidence;
}

// Whether a wrong switch state is more likely than `count` faulty sensors where `expected_count` are usual.
bool exceeds_chance(int count, double expected_count) {
  double probability = 1;
  for (int factor = count; factor > 0; --factor) probability *= expected_count / factor;
  return probability < kSwitchFaultProbability;
}

bool may_have_dead_bus(const ZoneSolution& zone) {
  if (std::ranges::count(zone.circuit->bus_variables, kNoIndex) > 0) return true;
  const auto& rows = zone.circuit->rows;
  return std::any_of(rows.begin(), std::ranges::upper_bound(rows, RowKind::kVoltage, {}, &RowSource::kind),
                     [&](const RowSource& source) { return zone.readings[source.sensor].value[0] < kDeadVoltage; });
}

std::optional<Suspicion> find_wrong_energization(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                                 double fault_probability) {
  if (std::ranges::none_of(zones, may_have_dead_bus)) return std::nullopt;
  for (Index index = 0;
       const auto [live_count, dead_count, idle_count, is_energized] : collect_supply_evidence(tree, zones)) {
    const FeederTree::Vertex& vertex = tree.vertices[index++];
    const int majority = dead_count - (kDeadToLiveRatio * live_count);
    if (is_energized && vertex.branch != nullptr && exceeds_chance(majority, fault_probability))
      return Suspicion{SuspectReason::kSwitchState, vertex.branch->id};
    // A meter that reads neither voltage nor power may just be off.
    if (is_energized && vertex.is_owned &&
        exceeds_chance(majority + std::min(idle_count, dead_count), fault_probability))
      return Suspicion{SuspectReason::kSwitchState};
    if (!is_energized && vertex.parent == kNoIndex && live_count > dead_count) {
      return Suspicion{SuspectReason::kSwitchState, find_open_branch(tree, zones, [&](Index other) {
                         return tree.vertices[other].root == vertex.root;
                       })};
    }
  }
  return std::nullopt;
}

// Several rejected flows close together more likely have one cause in the model. So does a majority of rejected
// voltages.
bool has_rejection_cluster(std::span<const ZoneSolution> zones, double fault_probability) {
  int flow_count = 0;
  int rejected_flow_count = 0;
  Index border_count = 0;
  for (const ZoneSolution& zone : zones) {
    int voltage_majority = 0;
    for (const Verdict* verdict = zone.verdicts.data(); const RowSource& source : zone.circuit->rows) {
      if (source.kind == RowKind::kVoltage) {
        voltage_majority += static_cast<int>(verdict->is_rejected) - static_cast<int>(verdict->is_used);
      } else if (source.kind < RowKind::kInjection) {
        ++flow_count;
        rejected_flow_count += static_cast<int>(verdict->is_rejected);
      } else if (source.kind == RowKind::kBoundary) {
        border_count =
            std::max(border_count, zone.variables[zone.circuit->branch_variables[source.branch]].contradiction_count);
      }
      ++verdict;
    }
    if (exceeds_chance(voltage_majority - 1, fault_probability)) return true;
  }
  const auto is_cluster = [&](int count, int candidate_count) {
    return count > 1 && exceeds_chance(count, candidate_count * fault_probability);
  };
  return is_cluster(rejected_flow_count, flow_count) || is_cluster(static_cast<int>(border_count), kReadingsPerBorder);
}

}  // namespace

std::optional<Suspicion> diagnose_feeder(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                         const grid::Tolerances& tolerances) {
  const double fault_probability = tolerances[grid::Tolerance::kSensorFault];
  if (const auto suspicion = find_wrong_energization(tree, zones, fault_probability)) return suspicion;
  std::optional<Suspicion> suspicion;
  if (has_rejection_cluster(zones, fault_probability)) suspicion = {SuspectReason::kResiduals};
  for (const ZoneSolution& zone : zones) {
    if (!(zone.linearization_distance < kNonlinearStep)) return Suspicion{SuspectReason::kLinearization};
    for (const Verdict& verdict : zone.verdicts) {
      if (verdict.is_overruled) return Suspicion{SuspectReason::kBorderDisagreement};
      if (!(verdict.remaining_chi_square < kSuspectChiSquare)) suspicion = {SuspectReason::kResiduals};
    }
  }
  return suspicion;
}

}  // namespace gridse::estimation
