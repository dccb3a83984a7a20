#include "estimation/report/topology_diagnosis.h"

#include <functional>

#include "common/disjoint_sets.h"
#include "estimation/level/posterior.h"

namespace gridse::estimation {
namespace {

constexpr double kDeadVoltage = 0.2;  // pu
constexpr double kSignificantSigmaCount = 6;
// One zero reading is a failed sensor.
constexpr int kDeadSectionReadingCount = 2;
constexpr double kOpenTieFlowFraction = 0.5;
constexpr double kSmallestTapErrorSteps = 0.4;
constexpr double kLargestTapErrorSteps = 4.5;

struct ClosedBranch {
  const grid::PlanBranch* branch;
  Index from;
  Index to;
};

std::vector<ClosedBranch> list_closed_branches(const grid::ZonePlan& plan) {
  std::vector<ClosedBranch> closed;
  for (const grid::PlanBranch& branch : plan.branches) {
    const std::optional<Index> from = branch.ends[0].bus;
    const std::optional<Index> to = branch.ends[1].bus;
    if (from && to && branch.is_closed()) closed.push_back({&branch, *from, *to});
  }
  return closed;
}

std::optional<Id> find_open_branch(const grid::ZonePlan& plan, const std::function<bool(Index)>& is_bus_affected) {
  for (const grid::PlanBranch& branch : plan.branches) {
    for (const grid::BranchEnd& end : branch.ends) {
      if (!branch.is_closed() && end.bus && is_bus_affected(*end.bus)) return branch.id;
    }
  }
  return std::nullopt;
}

bool exceeds_charging_flow(const grid::Reading& reading, const grid::PlanBranch& branch) {
  const double charging = 2 * compute_magnitude(branch.admittance[0][0] + branch.admittance[1][1]);
  return std::ranges::any_of(std::array{0, 1}, [&](int component) {
    return std::abs(reading.value[component]) >
           charging + (kSignificantSigmaCount * std::sqrt(reading.variance[component]));
  });
}

// The weighted mean of residuals.
struct Mean {
  double weighted_sum = 0;
  double precision = 0;

  void add_value(double value, double weight) {
    weighted_sum += weight * weight * value;
    precision += weight * weight;
  }
};

// Returns how much more reactive power the sensors of `entry` read toward its to end than the estimate has.
double compute_reactive_excess(const ZoneSolution& solution, std::span<const Complex> voltages,
                               const ClosedBranch& entry) {
  double excess = 0;
  for (const Measurement& item : solution.measurements->items) {
    if (item.kind != MeasurementKind::kPower) continue;
    const grid::PlanSensor& sensor = solution.plan->sensors[solution.measurements->get_contributions(item)[0].sensor];
    if (sensor.kind != grid::SensorKind::kBranchPower || &solution.plan->branches[sensor.object] != entry.branch)
      continue;
    excess +=
        (sensor.end == 0 ? 1 : -1) * compute_residual(item, solution.measurements->get_terms(item), voltages).imag();
  }
  return excess;
}

}  // namespace

std::optional<Suspicion> find_closed_switch(const ZoneSolution& solution) {
  const grid::ZonePlan& plan = *solution.plan;
  for (std::size_t index = 0; index < plan.sensors.size(); ++index) {
    if (plan.sensors[index].kind < grid::SensorKind::kBranchPower) continue;
    const grid::PlanBranch& branch = plan.branches[plan.sensors[index].object];
    if (!branch.is_closed() && exceeds_charging_flow(solution.readings[index], branch)) {
      return Suspicion{SuspectReason::kSwitchState, branch.id};
    }
  }
  const auto verdict = std::ranges::find(solution.verdicts, FaultCause::kClosedSwitch, &Verdict::cause);
  if (verdict == solution.verdicts.end()) return std::nullopt;
  const Index bus = solution.measurements->get_bus(solution.measurements->items[verdict - solution.verdicts.begin()]);
  return Suspicion{SuspectReason::kSwitchState, find_open_branch(plan, [&](Index other) { return other == bus; })};
}

std::optional<Suspicion> find_open_tie(const ZoneSolution& solution, const BorderFactor& feeder_factor) {
  const auto find_own_voltage = [&](Index bus) -> std::optional<Complex> {
    const auto position = std::ranges::find(feeder_factor.bus_ids, solution.plan->buses[bus].id);
    if (solution.plan->buses[bus].scope != grid::BusScope::kSubstation || position == feeder_factor.bus_ids.end()) {
      return std::nullopt;
    }
    const auto index = position - feeder_factor.bus_ids.begin();
    if (feeder_factor.parts[feeder_factor.bus_parts[index]].reading_count == 0) return std::nullopt;
    return feeder_factor.voltages[index];
  };
  std::optional<Suspicion> suspicion;
  double smallest_fraction = kOpenTieFlowFraction;
  for (const auto [branch, from, to] : list_closed_branches(*solution.plan)) {
    const std::optional<Complex> own_from = find_own_voltage(from);
    const std::optional<Complex> own_to = find_own_voltage(to);
    if (!own_from || !own_to) continue;
    const double fraction =
        compute_magnitude(*own_from - branch->ratio * *own_to) /
        compute_magnitude(solution.buses[from].voltage - branch->ratio * solution.buses[to].voltage);
    if (fraction < smallest_fraction) {
      smallest_fraction = fraction;
      suspicion = {SuspectReason::kSwitchState, branch->id};
    }
  }
  return suspicion;
}

std::optional<Suspicion> find_wrong_energization(const ZoneSolution& solution) {
  const grid::ZonePlan& plan = *solution.plan;
  std::vector<Index> dead_buses;
  std::vector<bool> is_live(plan.buses.size());
  for (std::size_t index = 0; index < plan.sensors.size(); ++index) {
    if (plan.sensors[index].kind != grid::SensorKind::kVoltage || !solution.readings[index].is_usable(0)) continue;
    const Index bus = plan.nodes[plan.sensors[index].object].bus;
    if (solution.readings[index].value[0] < kDeadVoltage) {
      if (plan.buses[bus].is_energized) dead_buses.push_back(bus);
    } else if (plan.buses[bus].is_energized) {
      is_live[bus] = true;
    } else {
      return Suspicion{SuspectReason::kSwitchState,
                       find_open_branch(plan, [&](Index other) { return !plan.buses[other].is_energized; })};
    }
  }
  if (dead_buses.size() < kDeadSectionReadingCount) return std::nullopt;

  const std::vector<ClosedBranch> branches = list_closed_branches(plan);
  DisjointSets sections(plan.buses.size());
  for (const ClosedBranch& entry : branches) {
    if (!is_live[entry.from] && !is_live[entry.to]) sections.merge_sets(entry.from, entry.to);
  }
  std::vector<int> counts(plan.buses.size());
  for (const Index bus : dead_buses) ++counts[sections.find_root(bus)];
  if (std::ranges::max(counts) < kDeadSectionReadingCount) return std::nullopt;
  const auto is_dead = [&](Index bus) { return counts[sections.find_root(bus)] >= kDeadSectionReadingCount; };
  for (const ClosedBranch& entry : branches) {
    if (is_dead(entry.from) != is_dead(entry.to)) return Suspicion{SuspectReason::kSwitchState, entry.branch->id};
  }
  return Suspicion{SuspectReason::kSwitchState};
}

std::optional<Suspicion> find_wrong_tap(const ZoneSolution& solution, const ZoneResult& result) {
  if (!result.suspicion && result.rejected_values.empty()) return std::nullopt;
  std::vector<ClosedBranch> branches = list_closed_branches(*solution.plan);
  DisjointSets sides(solution.buses.size());
  for (const ClosedBranch& entry : branches) {
    if (entry.branch->tap_step == 0) sides.merge_sets(entry.from, entry.to);
  }
  std::erase_if(branches, [](const ClosedBranch& entry) { return entry.branch->tap_step == 0; });

  const std::vector<Complex> voltages = extract_voltages(solution.buses);
  std::vector<Mean> means(voltages.size());
  for (const Measurement& item : solution.measurements->items) {
    if (item.kind != MeasurementKind::kMagnitude || item.state == MeasurementState::kImplausible) continue;
    const Index bus = solution.measurements->get_bus(item);
    means[sides.find_root(bus)].add_value((item.value.real() / compute_magnitude(voltages[bus])) - 1, item.weights[0]);
  }

  std::optional<Suspicion> suspicion;
  double largest_excess = 0;
  for (const ClosedBranch& entry : branches) {
    const Mean& from = means[sides.find_root(entry.from)];
    const Mean& to = means[sides.find_root(entry.to)];
    if (from.precision == 0 || to.precision == 0) continue;
    const double difference = (to.weighted_sum / to.precision) - (from.weighted_sum / from.precision);
    const double steps = std::abs(difference / entry.branch->tap_step);
    const double sigma = std::sqrt((1 / from.precision) + (1 / to.precision));
    if (steps < kSmallestTapErrorSteps || steps > kLargestTapErrorSteps ||
        std::abs(difference) < kSuspectSigmaCount * sigma)
      continue;
    // Of parallel transformers, the one that raises the voltage more than reported exports more reactive power.
    const double excess = difference * compute_reactive_excess(solution, voltages, entry);
    if (!suspicion || excess > largest_excess) {
      largest_excess = excess;
      suspicion = {SuspectReason::kTapPosition, entry.branch->id};
    }
  }
  return suspicion;
}

}  // namespace gridse::estimation
