#include "estimation/report/energization.h"

#include "estimation/error_model/faults.h"
#include "estimation/report/significance.h"

namespace gridse::estimation {
namespace {

// A frozen sensor in a dead subtree still reads a voltage.
constexpr int kDeadToLiveRatio = 4;

// What the measured readings of a subtree say about its supply.
struct SupplyEvidence {
  int live_count = 0;  // voltages and, if it is energized, appliance powers that are not zero
  int dead_count = 0;  // zero voltages
  int idle_count = 0;  // zero appliance powers
  int flow_count = 0;  // branch powers that are not zero
  int load_count = 0;  // with or without a reading
  // Of the appliance powers, each in its standard deviations and limited so that no single one dominates.
  int power_count = 0;
  double power_sum = 0;
  // How much more likely the loads' readings are without supply than with it.
  double load_likelihood_ratio = 1;
  // The same for the readings of the flow into it, if no load could be idle.
  double flow_likelihood_ratio = 1;
  bool is_energized = true;
  bool is_radial = true;

  void add_appliance(const grid::PlanAppliance& appliance, const grid::Reading& reading) {
    const bool is_nonzero = is_visible(reading.value[0], reading);
    ++power_count;
    power_sum += is_nonzero ? kVisibleSigmaCount : reading.value[0] / std::sqrt(reading.variance[0]);
    if (!is_energized) return;
    if (is_nonzero) {
      ++live_count;
    } else if (is_visible(kSmallestLoadSpread * appliance.specified_power.value_or(0).real(), reading)) {
      ++idle_count;
    }
  }

  void add_evidence(const SupplyEvidence& other) {
    live_count += other.live_count;
    dead_count += other.dead_count;
    idle_count += other.idle_count;
    flow_count += other.flow_count;
    load_count += other.load_count;
    power_count += other.power_count;
    power_sum += other.power_sum;
    load_likelihood_ratio *= other.load_likelihood_ratio;
    is_energized = is_energized && other.is_energized;
    is_radial = is_radial && other.is_radial;
  }

  [[nodiscard]] bool has_power() const {
    return flow_count > 0 || (power_sum > 0 && square(power_sum / kVisibleSigmaCount) >= power_count);
  }

  [[nodiscard]] double compute_outage_odds() const {
    double idle_probability = 1;
    for (int load = 0; load < load_count && idle_probability > kSwitchFaultProbability; ++load)
      idle_probability *= kIdleLoadProbability;
    return kSwitchFaultProbability * std::fmin(load_likelihood_ratio * flow_likelihood_ratio, 1 / idle_probability);
  }
};

// Returns the density of a power reading without supply, over that with supply, when it is `error` from its mean.
double compute_likelihood_ratio(const Row& row, Vector2 error, Vector2 variance) {
  const Vector2 exponents = (error * error / variance) - (row.value * row.value / row.variance);
  const Vector2 ratios = row.variance < kInfinity ? variance / row.variance : Vector2{1, 1};
  return approximate_exponential(sum_entries(row.variance < kInfinity ? exponents : Vector2{}) / 2) *
         std::sqrt(ratios[0] * ratios[1]);
}

// Returns a branch that is reported open and has an end in the tree of `root`.
std::optional<Id> find_open_branch(const FeederTree& tree, std::span<const ZoneSolution> zones, Index root) {
  for (const ZoneSolution& zone : zones) {
    for (const grid::PlanBranch& branch : zone.plan->branches) {
      const auto is_in_tree = [&](const grid::BranchEnd& end) {
        return end.bus && tree.vertices[tree.bus_vertices[zone.zone][*end.bus]].root == root;
      };
      if (!branch.is_closed() && std::ranges::any_of(branch.ends, is_in_tree)) return branch.id;
    }
  }
  return std::nullopt;
}

void count_readings(const ZoneSolution& zone, std::span<const Index> bus_vertices, std::span<SupplyEvidence> evidence) {
  const grid::ZonePlan& plan = *zone.plan;
  prefetch_arrays(plan.buses, plan.nodes, plan.appliances);
  for (Index bus = 0; bus < plan.buses.size(); ++bus)
    evidence[bus_vertices[bus]].is_energized = plan.buses[bus].is_energized;
  for (const grid::Reading* next = zone.readings.data(); const grid::PlanSensor& sensor : plan.sensors) {
    const grid::Reading& reading = *next++;
    if (!reading.is_usable(0) || reading.origin != grid::Origin::kMeasured) continue;
    if (sensor.kind == grid::SensorKind::kVoltage) {
      SupplyEvidence& entry = evidence[bus_vertices[plan.nodes[sensor.object].bus]];
      ++(reading.value[0] < kDeadVoltage ? entry.dead_count : entry.live_count);
    } else if (sensor.kind == grid::SensorKind::kAppliancePower) {
      const grid::PlanAppliance& appliance = plan.appliances[sensor.object];
      evidence[bus_vertices[plan.nodes[appliance.node].bus]].add_appliance(appliance, reading);
    } else if (sensor.kind == grid::SensorKind::kBranchPower && is_visible(reading.value[0], reading)) {
      if (const auto bus = plan.branches[sensor.object].ends[sensor.end].bus) ++evidence[bus_vertices[*bus]].flow_count;
    }
  }
}

// Compares each measured load with its prior, and each flow with its prediction.
void add_likelihood_ratios(const FeederTree& tree, const ZoneSolution& zone, std::span<SupplyEvidence> evidence) {
  for (std::size_t index = 0; index < zone.rows.size(); ++index) {
    const RowSource& source = zone.circuit->rows[index];
    const bool is_load = source.appliance_kind == grid::ApplianceKind::kLoad;
    if (!is_load && (source.kind != RowKind::kPower || source.branch == kNoIndex)) continue;
    const Index vertex =
        is_load ? tree.bus_vertices[zone.zone][source.bus] : tree.branch_vertices[zone.zone][source.branch];
    if (vertex == kNoIndex || evidence[vertex].live_count > 0) continue;
    const Row& row = zone.rows[index];
    const bool is_measured = row.is_delivered(0) && zone.readings[source.sensor].origin == grid::Origin::kMeasured;
    evidence[vertex].load_count += static_cast<int>(is_load && (source.has_specified_power || !is_measured));
    // A zero reading is no evidence if the prior does not expect any power.
    if (!is_measured || (is_load && to_complex(row.fallback) == Complex())) continue;
    if (is_load) {
      const double ratio = compute_likelihood_ratio(row, row.value - row.fallback, row.variance + row.fault_variance);
      evidence[vertex].load_likelihood_ratio /= kIdleLoadProbability + ((1 - kIdleLoadProbability) / ratio);
    } else if (const Verdict& verdict = zone.verdicts[index]; verdict.error_variance > 0) {
      evidence[vertex].flow_likelihood_ratio = compute_likelihood_ratio(
          row, Vector2{verdict.error[0], verdict.error[1]}, Vector2{} + double{verdict.error_variance});
    }
  }
}

std::vector<SupplyEvidence> collect_supply_evidence(const FeederTree& tree, std::span<const ZoneSolution> zones) {
  std::vector<SupplyEvidence> evidence(tree.vertices.size());
  for (const ZoneSolution& zone : zones) {
    count_readings(zone, tree.bus_vertices[zone.zone], evidence);
    add_likelihood_ratios(tree, zone, evidence);
  }
  for (std::size_t index = evidence.size(); index-- > 0;) {
    const FeederTree::Vertex& vertex = tree.vertices[index];
    if (vertex.tie_variance > 0) evidence[index].is_radial = false;
    if (vertex.parent != kNoIndex) evidence[vertex.parent].add_evidence(evidence[index]);
  }
  return evidence;
}

std::optional<Suspicion> judge_subtree(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                       const FeederTree::Vertex& vertex, const SupplyEvidence& evidence,
                                       double fault_probability) {
  if (!evidence.is_energized) {
    if (vertex.parent != kNoIndex ||
        evidence.live_count + static_cast<int>(evidence.has_power()) <= evidence.dead_count)
      return std::nullopt;
    return Suspicion{SuspectReason::kSwitchState, find_open_branch(tree, zones, vertex.root)};
  }
  const int majority = evidence.dead_count - (kDeadToLiveRatio * evidence.live_count);
  if (vertex.branch != nullptr && exceeds_chance(majority, fault_probability))
    return Suspicion{SuspectReason::kSwitchState, vertex.branch->id};
  // A meter that reads neither voltage nor power may just be off.
  if (vertex.is_owned &&
      exceeds_chance(majority + std::min(evidence.idle_count, evidence.dead_count), fault_probability))
    return Suspicion{SuspectReason::kSwitchState};
  return std::nullopt;
}

}  // namespace

EnergizationCheck check_energization(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                     double fault_probability) {
  const std::vector<SupplyEvidence> subtrees = collect_supply_evidence(tree, zones);
  EnergizationCheck check{.is_unconfirmed = std::vector<bool>(subtrees.size())};
  for (std::size_t index = 0; index < subtrees.size() && !check.suspicion; ++index) {
    const FeederTree::Vertex& vertex = tree.vertices[index];
    const SupplyEvidence& evidence = subtrees[index];
    check.suspicion = judge_subtree(tree, zones, vertex, evidence, fault_probability);
    if (vertex.parent == kNoIndex || !evidence.is_energized || !evidence.is_radial || evidence.live_count > 0) continue;
    const bool has_zero_readings = evidence.dead_count > 0 || evidence.compute_outage_odds() > kNegligibleFaultOdds;
    check.is_unconfirmed[index] = check.is_unconfirmed[vertex.parent] || (has_zero_readings && !evidence.has_power());
  }
  return check;
}

}  // namespace gridse::estimation
