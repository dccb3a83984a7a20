#include "estimation/report/energization.h"

#include <numbers>

#include "estimation/error_model/faults.h"
#include "estimation/error_model/significance.h"
#include "grid/planning/branch_model.h"

namespace gridse::estimation {
namespace {

using grid::SensorKind;

// A frozen sensor in a dead subtree still reads a voltage.
constexpr int kDeadToLiveRatio = 4;
// Another feeder is taken to have enough loads that they are never all idle.
constexpr int kNeighborLoadCount = 5;
// The density of a load level that is far from 1, over the density at 1.
constexpr double kUnusualLevelDensity = 1e-3;

bool is_measured(const grid::Reading& reading) {
  return reading.is_usable(0) && reading.origin == grid::Origin::kMeasured;
}

// Returns the density of a power reading without supply, over that with supply, when it is `error` from its mean.
double compute_likelihood_ratio(const Row& row, Vector2 error, Vector2 variance) {
  const Vector2 exponents = (error * error / variance) - (row.value * row.value / row.variance);
  const Vector2 ratios = row.variance < kInfinity ? variance / row.variance : Vector2{1, 1};
  // A small magnitude bounds both components of a current.
  return approximate_exponential(sum_entries(row.variance < kInfinity ? exponents : Vector2{}) / 2) *
         std::sqrt(ratios[0] * ratios[row.kind == RowKind::kCurrentMagnitude ? 0 : 1]);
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

void count_flow(const FeederModel& model, Index zone, const grid::PlanBranch& branch,
                std::span<SupplyEvidence> subtrees, std::vector<Id>& loaded_open_branch_ids) {
  const std::vector<Index>& vertices = model.tree.bus_vertices[zone];
  if (branch.is_closed()) {
    for (const grid::BranchEnd& end : branch.ends) ++subtrees[vertices[*end.bus]].flow_count;
  }
  const auto is_deenergized_border = [&](const grid::BranchEnd& end) {
    return !model.plan->zones[zone].buses[*end.bus].is_energized && !model.tree.vertices[vertices[*end.bus]].is_owned;
  };
  // Like an open branch, a de-energized border has no variable that could tell the other feeder.
  if (!branch.is_closed() || std::ranges::any_of(branch.ends, is_deenergized_border))
    loaded_open_branch_ids.push_back(branch.id);
}

void count_readings(const FeederModel& model, Index zone, std::span<const grid::Reading> readings,
                    std::span<SupplyEvidence> subtrees, std::vector<Id>& loaded_open_branch_ids) {
  const grid::ZonePlan& plan = model.plan->zones[zone];
  const auto get_evidence = [&](Index bus) -> SupplyEvidence& { return subtrees[model.tree.bus_vertices[zone][bus]]; };
  prefetch_arrays(plan.buses, plan.nodes, plan.appliances);
  for (Index bus = 0; bus < plan.buses.size(); ++bus) get_evidence(bus).is_energized = plan.buses[bus].is_energized;
  for (const grid::Reading* next = readings.data(); const grid::PlanSensor& sensor : plan.sensors) {
    const grid::Reading& reading = *next++;
    if (!is_measured(reading) || sensor.kind == SensorKind::kNodePower) continue;
    if (sensor.kind == SensorKind::kVoltage) {
      if (reading.variance[0] > square(kNonlinearStep)) continue;
      SupplyEvidence& entry = get_evidence(plan.nodes[sensor.object].bus);
      ++(reading.value[0] < kDeadVoltage ? entry.dead_count : entry.live_count);
      entry.has_voltage_reading |= reading.value[0] >= kDeadVoltage;
    } else if (sensor.kind == SensorKind::kAppliancePower) {
      const grid::PlanAppliance& appliance = plan.appliances[sensor.object];
      get_evidence(plan.nodes[appliance.node].bus).add_appliance(appliance, reading);
    } else if (const grid::PlanBranch& branch = plan.branches[sensor.object]; shows_flow(branch, sensor, reading)) {
      count_flow(model, zone, branch, subtrees, loaded_open_branch_ids);
    }
  }
}

double compute_generation_limit(const RowSource& source) {
  return source.has_specified_power ? kArbitraryLoadRatio * compute_magnitude(source.specified_power) : source.capacity;
}

// Compares each measured load with its prior, and sums what the other injections are expected to be. Appends the
// measured flows of the tree's branches to `flows`, each with the vertex below it.
void add_injections(const FeederModel& model, Index zone, std::span<const grid::Reading> readings,
                    const Problem& problem, std::span<SupplyEvidence> subtrees,
                    std::vector<std::pair<Index, const Row*>>& flows) {
  for (const Row* next = problem.rows.data(); const RowSource& source : model.circuits[zone].rows) {
    const Row& row = *next++;
    const bool has_measurement =
        source.sensor != kNoIndex && row.is_delivered(0) && is_measured(readings[source.sensor]);
    if (row.is_flow() && has_measurement && source.branch != kNoIndex) {
      if (const Index vertex = model.tree.branch_vertices[zone][source.branch]; vertex != kNoIndex)
        flows.emplace_back(vertex, &row);
    }
    if (!source.appliance_kind) continue;
    SupplyEvidence& evidence = subtrees[model.tree.bus_vertices[zone][source.bus]];
    if (evidence.live_count > 0) continue;
    evidence.expected_power += to_complex(row.get_target());
    const bool is_load = source.appliance_kind == grid::ApplianceKind::kLoad;
    // Unlike its prior, a load is rarely negative. That it may be idle counts separately.
    const double limit =
        is_load && source.has_specified_power ? compute_squared_magnitude(source.specified_power) / 8 : kInfinity;
    evidence.expected_variance += std::min(sum_entries(row.total_variance) / 2, limit);
    if (!has_measurement && source.appliance_kind == grid::ApplianceKind::kGenerator) {
      evidence.generation_limit += compute_generation_limit(source);
      evidence.generation += to_complex(row.get_target());
      evidence.generation_variance += sum_entries(row.total_variance) / 2;
    }
    if (!is_load) continue;
    evidence.load_count += static_cast<int>(source.has_specified_power || !has_measurement);
    // A zero reading is no evidence if the prior does not expect any power.
    if (!has_measurement || to_complex(row.fallback) == Complex()) continue;
    const double ratio = compute_likelihood_ratio(row, row.value - row.fallback, row.variance + row.fault_variance);
    evidence.load_likelihood_ratio /= kIdleLoadProbability + ((1 - kIdleLoadProbability) / ratio);
  }
}

void sum_subtrees(const FeederTree& tree, std::span<SupplyEvidence> subtrees) {
  for (std::size_t index = subtrees.size(); index-- > 0;) {
    const FeederTree::Vertex& vertex = tree.vertices[index];
    if (vertex.parent == kNoIndex) continue;
    if (!vertex.is_owned) {
      subtrees[index].load_count += kNeighborLoadCount;
      subtrees[index].expected_variance += vertex.tie_variance;
    }
    subtrees[vertex.parent].add_evidence(subtrees[index]);
  }
}

bool is_near_zero(const Row& flow) { return sum_entries(flow.value * flow.value / flow.variance) <= kSuspectChiSquare; }

// A measured flow that is not zero, and what the injections beyond it are expected to be.
struct UpstreamFlow {
  double magnitude = 0;
  Complex expected_power;

  // Returns the factor on the expected injections that gives this flow, if `lost_power` of them has no supply.
  [[nodiscard]] double compute_load_level(Complex lost_power = {}) const {
    return magnitude == 0 ? 1 : magnitude / compute_magnitude(expected_power - lost_power);
  }
};

// Returns by vertex the nearest one at or above it.
std::vector<UpstreamFlow> find_upstream_flows(const FeederTree& tree,
                                              std::span<const std::pair<Index, const Row*>> flows,
                                              std::span<const SupplyEvidence> subtrees) {
  std::vector<UpstreamFlow> nearest(subtrees.size());
  for (const auto& [vertex, row] : flows) {
    if (is_near_zero(*row)) continue;
    nearest[vertex] = {std::max(nearest[vertex].magnitude, compute_magnitude(to_complex(row->value))),
                       subtrees[vertex].expected_power};
  }
  for (std::size_t index = 0; index < nearest.size(); ++index) {
    const Index parent = tree.vertices[index].parent;
    if (nearest[index].magnitude == 0 && parent != kNoIndex) nearest[index] = nearest[parent];
  }
  return nearest;
}

// The prior of a load level is about log-normal, with a factor of 2 as its standard deviation, and has flat tails.
double compute_level_density(double level) {
  // This approximates log2(level) with the same bits on every CPU.
  const double root = std::sqrt(std::sqrt(level));
  const double deviation = 2 * std::numbers::log2e * (root - (1 / root));
  return approximate_exponential(-square(deviation) / 2) + kUnusualLevelDensity;
}

// Returns compute_likelihood_ratio for a flow whose value with supply is `expected`, with `variance` in each component.
double compute_flow_likelihood_ratio(const Row& row, Complex expected, double variance) {
  const Vector2 error = row.is_delivered(1) || row.kind == RowKind::kCurrentMagnitude
                            ? Vector2{compute_magnitude(expected) - compute_magnitude(to_complex(row.value)), 0}
                            : Vector2{std::abs(expected.real()) - std::abs(row.value[0]), 0};
  return compute_likelihood_ratio(row, error, row.variance + variance);
}

// Whether unmeasured generators that balance the other injections, which are at `load_level`, are a more probable cause
// of the zero flow `row` than an outage.
bool is_balance_probable(const Row& row, const SupplyEvidence& evidence, double load_level) {
  const Complex expected = evidence.generation + (load_level * (evidence.expected_power - evidence.generation));
  const double variance = std::lerp(evidence.generation_variance, evidence.expected_variance, square(load_level));
  return evidence.generation_limit > load_level * compute_magnitude(evidence.expected_power) &&
         kSwitchFaultProbability * compute_flow_likelihood_ratio(row, expected, variance) < 1;
}

// A flow is compared with the loads beyond it, and not with other flows, which an outage changes too. `upstream` only
// shows a low level, which all loads share. That is evidence too, if an outage would leave the others at a usual level.
void compare_flow(const FeederTree& tree, Index vertex, const Row& row, const UpstreamFlow& upstream,
                  std::span<SupplyEvidence> subtrees) {
  SupplyEvidence& evidence = subtrees[vertex];
  if (evidence.has_supply() || !is_near_zero(row)) return;
  const double load_level = std::min(upstream.compute_load_level(), 1.0);
  const double remaining_level = upstream.compute_load_level(evidence.expected_power);
  // Generation that balances the subtree's loads leaves the same upstream flow as an outage.
  const double level_ratio = is_balance_probable(row, evidence, remaining_level)
                                 ? 1
                                 : compute_level_density(remaining_level) / compute_level_density(load_level);
  evidence.flow_likelihood_ratio =
      std::max(level_ratio, 1.0) * compute_flow_likelihood_ratio(row, load_level * evidence.expected_power,
                                                                 square(load_level) * evidence.expected_variance);
  if (evidence.compute_outage_odds() <= kNegligibleFaultOdds) return;
  for (; vertex != kNoIndex; vertex = tree.vertices[vertex].parent) ++subtrees[vertex].idle_flow_count;
}

// Returns by vertex whether it is in a section that some readings show as de-energized and none as energized.
std::vector<bool> find_unconfirmed_vertices(const FeederTree& tree, std::span<const SupplyEvidence> subtrees) {
  std::vector<bool> is_unconfirmed(subtrees.size());
  for (std::size_t index = 0; index < subtrees.size(); ++index) {
    const FeederTree::Vertex& vertex = tree.vertices[index];
    const SupplyEvidence& evidence = subtrees[index];
    if (!evidence.is_energized || evidence.has_supply()) continue;
    const int zero_count = std::max(evidence.dead_count + evidence.idle_flow_count + evidence.dead_neighbor_count,
                                    static_cast<int>(evidence.compute_outage_odds() > kNegligibleFaultOdds));
    // A part of a loop loses its supply only if several branches open. A neighbor's meters may be frozen.
    is_unconfirmed[index] = (vertex.parent != kNoIndex && is_unconfirmed[vertex.parent]) ||
                            zero_count > (vertex.is_in_loop || evidence.has_live_neighbor ? 1 : 0);
  }
  return is_unconfirmed;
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

// Zero voltages at a de-energized end of the branch outvote its sensor.
std::optional<Suspicion> judge_open_branches(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                             std::span<const SupplyEvidence> subtrees,
                                             std::span<const Id> loaded_open_branch_ids) {
  std::optional<Suspicion> suspicion;
  for (const ZoneSolution& zone : zones) {
    for (const grid::PlanBranch& branch : zone.plan->branches) {
      if (branch.is_closed() || !std::ranges::binary_search(loaded_open_branch_ids, branch.id)) continue;
      suspicion = {SuspectReason::kSwitchState, branch.id};
      for (const grid::BranchEnd& end : branch.ends) {
        if (!end.bus) continue;
        const SupplyEvidence& side = subtrees[tree.vertices[tree.bus_vertices[zone.zone][*end.bus]].root];
        if (!side.is_energized && side.dead_count > side.live_count) return std::nullopt;
      }
    }
  }
  return suspicion;
}

// Marks the de-energized sections with a flow into another feeder, which may have the only sensor.
void mark_loaded_sections(const FeederTree& tree, std::span<const SupplyEvidence> subtrees,
                          std::span<const Id> loaded_branch_ids, std::vector<bool>& is_unconfirmed) {
  if (loaded_branch_ids.empty()) return;
  std::vector<bool> is_loaded(subtrees.size());  // by root
  for (const FeederTree::Vertex& vertex : tree.vertices) {
    const SupplyEvidence& section = subtrees[vertex.root];
    if (!section.is_energized && section.dead_count <= section.live_count && vertex.branch != nullptr &&
        std::ranges::binary_search(loaded_branch_ids, vertex.branch->id))
      is_loaded[vertex.root] = true;
  }
  for (std::size_t index = 0; index < subtrees.size(); ++index) {
    if (is_loaded[tree.vertices[index].root]) is_unconfirmed[index] = true;
  }
}

}  // namespace

void SupplyEvidence::add_appliance(const grid::PlanAppliance& appliance, const grid::Reading& reading) {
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

void SupplyEvidence::add_evidence(const SupplyEvidence& other) {
  live_count += other.live_count;
  dead_count += other.dead_count;
  idle_count += other.idle_count;
  flow_count += other.flow_count;
  load_count += other.load_count;
  power_count += other.power_count;
  power_sum += other.power_sum;
  expected_power += other.expected_power;
  expected_variance += other.expected_variance;
  generation_limit += other.generation_limit;
  generation += other.generation;
  generation_variance += other.generation_variance;
  load_likelihood_ratio *= other.load_likelihood_ratio;
  is_energized = is_energized && other.is_energized;
  has_voltage_reading = has_voltage_reading || other.has_voltage_reading;
}

bool SupplyEvidence::has_power() const {
  return flow_count > 0 || (power_sum > 0 && square(power_sum / kVisibleSigmaCount) >= power_count);
}

double SupplyEvidence::compute_outage_odds() const {
  double idle_probability = 1;
  for (int load = 0; load < load_count && idle_probability > kSwitchFaultProbability; ++load)
    idle_probability *= kIdleLoadProbability;
  return kSwitchFaultProbability * std::fmin(load_likelihood_ratio * flow_likelihood_ratio, 1 / idle_probability);
}

std::vector<SupplyEvidence> collect_supply_evidence(const FeederModel& model, std::span<const grid::Reading> readings,
                                                    std::span<Problem> problems) {
  const FeederTree& tree = model.tree;
  std::vector<SupplyEvidence> subtrees(tree.vertices.size());
  std::vector<std::pair<Index, const Row*>> flows;
  for (Index zone = 0; zone < problems.size(); ++zone) {
    const auto zone_readings = model.select_readings(readings, zone);
    count_readings(model, zone, zone_readings, subtrees, problems[zone].loaded_open_branch_ids);
    add_injections(model, zone, zone_readings, problems[zone], subtrees, flows);
  }
  sum_subtrees(tree, subtrees);
  const std::vector<UpstreamFlow> upstream_flows = find_upstream_flows(tree, flows, subtrees);
  for (const auto& [vertex, row] : flows) compare_flow(tree, vertex, *row, upstream_flows[vertex], subtrees);

  const std::vector<bool> is_unconfirmed = find_unconfirmed_vertices(tree, subtrees);
  for (const FeederBorder& border : model.borders) {
    const SupplyEvidence& whole = subtrees[tree.vertices[border.own_vertex].root];
    const bool has_outage = is_unconfirmed[border.own_vertex];
    problems[border.zone].variables[border.current].evidence.sides[border.own_end] = {
        whole.has_supply() && !has_outage, has_outage, whole.has_voltage_reading};
  }
  return subtrees;
}

EnergizationCheck check_energization(const FeederModel& model, std::span<const ZoneSolution> zones,
                                     std::vector<SupplyEvidence> subtrees, std::span<const Id> loaded_open_branch_ids,
                                     double fault_probability) {
  const FeederTree& tree = model.tree;
  for (const auto& [border, evidence] : list_border_evidence(model, zones)) {
    const SideEvidence& neighbor = evidence.sides[1 - border->own_end];
    for (Index vertex = border->foreign_vertex; vertex != kNoIndex; vertex = tree.vertices[vertex].parent) {
      // The supply of the feeder above says nothing about this one, whose head may be open.
      subtrees[vertex].has_live_neighbor |=
          neighbor.has_supply && tree.vertices[border->foreign_vertex].parent != kNoIndex;
      if (neighbor.has_outage) ++subtrees[vertex].dead_neighbor_count;
    }
  }
  EnergizationCheck check{judge_open_branches(tree, zones, subtrees, loaded_open_branch_ids),
                          find_unconfirmed_vertices(tree, subtrees)};
  mark_loaded_sections(tree, subtrees, loaded_open_branch_ids, check.is_unconfirmed);
  for (std::size_t index = 0; index < subtrees.size() && !check.suspicion; ++index)
    check.suspicion = judge_subtree(tree, zones, tree.vertices[index], subtrees[index], fault_probability);
  return check;
}

}  // namespace gridse::estimation
