#include "estimation/report/metered_overloads.h"

#include "estimation/error_model/faults.h"
#include "estimation/report/metered_currents.h"

namespace gridse::estimation {
namespace {

// The second solution is conditional on the voltage level, whose error is added from the estimate.
constexpr double kFixedLevelSigma = 1e-3;
// Of a flow at a boundary that has no estimate, as a multiple of its capacity.
constexpr double kUnknownFlowSigma = 10;
// The estimate of a flow at a boundary includes this feeder's rows. This factor limits how much they count twice.
constexpr double kBoundarySigmaFactor = 2;

void set_boundary_prior(const FeederTree& tree, const RowSource& source, const ZoneSolution* solution, Row& row) {
  double sigma = kUnknownFlowSigma * row.capacity;
  if (solution != nullptr && tree.vertices[tree.bus_vertices[solution->zone][source.bus]].parent != kNoIndex) {
    const auto terms = std::span(solution->circuit->terms).subspan(source.first_term, source.term_count);
    Complex current;
    for (const Term& term : terms) current += term.coefficient * solution->variables[term.variable].value;
    row.value = to_vector(solution->variables[terms[0].variable].value * std::conj(current));
    sigma = std::max(kBoundarySigmaFactor * solution->variables[terms.back().variable].magnitude_sigma,
                     kBalanceFloor * row.capacity);
  }
  row.total_variance = row.variance = Vector2{} + square(sigma);
}

// Returns the power at the to end of each closed and energized branch, by position in `zones` and then by branch.
std::vector<std::vector<MeteredPower>> solve_branch_powers(const SweptZones& zones, const Level& level) {
  const LevelSolution solution = level.solve({});
  std::vector<std::vector<MeteredPower>> powers;
  for (const Child& child : level.get_problem().children) {
    const Circuit& circuit = zones.model->circuits[zones.indices[powers.size()]];
    powers.emplace_back(circuit.branch_variables.size());
    for (const RowSource& source : circuit.rows) {
      if (source.kind != RowKind::kDrop || source.branch == kNoIndex) continue;
      const double voltage =
          compute_magnitude(solution.variables[child.variables[circuit.bus_variables[source.bus]]].value);
      const VariableSolution& current = solution.variables[child.variables[circuit.branch_variables[source.branch]]];
      const MeteredPower power{static_cast<float>(voltage * current.magnitude_sigma),
                               static_cast<float>(voltage * compute_magnitude(current.value))};
      if (std::isfinite(power.sigma + power.magnitude)) powers.back()[source.branch] = power;
    }
  }
  return powers;
}

// Returns those powers of the second solution. `solutions` is empty on the way up.
std::vector<std::vector<MeteredPower>> estimate_metered_powers(const SweptZones& zones,
                                                               const Alternatives& alternatives,
                                                               std::span<const ZoneSolution> solutions) {
  const FeederModel& model = *zones.model;
  std::deque<BorderFactor> stacked_zones;
  std::vector<const BorderFactor*> factors;
  factors.reserve(zones.levels.size());
  for (const Level& zone : zones.levels)
    factors.push_back(&stacked_zones.emplace_back(defer_all_rows(zone.get_problem())));
  Problem problem = stack_factors(factors);
  const auto partition = std::make_shared<const Partition>(problem, Scope::kLocal);
  run_sweeps(problem, partition);
  std::ranges::fill(problem.level_sigmas, kFixedLevelSigma);
  for (std::size_t child = 0; child < factors.size(); ++child) {
    const Index zone = zones.indices[child];
    for (std::size_t position = 0; const RowSource& source : model.circuits[zone].rows) {
      const Index index = problem.children[child].rows[position++];
      if (index == kNoIndex) continue;
      Row& row = problem.rows[index];
      if (row.kind == RowKind::kBoundary) {
        set_boundary_prior(model.tree, source, solutions.empty() ? nullptr : &solutions[child], row);
      } else if (can_show_overload(source, row) && !row.is_rejected() &&
                 sum_entries(row.suspected_error_squares) == 0 &&
                 !alternatives.shifts_voltage(model.tree.bus_vertices[zone][source.bus])) {
        row.total_variance = compute_injection_variance(row, compute_added_probability(row, row.fault_probability));
      }
    }
  }
  return solve_branch_powers(zones, Level(std::move(problem), partition));
}

// Returns by vertex the variance that the meters' fault probabilities add to the injections of its subtree.
std::vector<double> sum_fault_variances(const FeederTree& tree, std::span<const ZoneSolution> solutions) {
  std::vector<double> sums(tree.vertices.size());
  for (const ZoneSolution& zone : solutions) {
    for (std::size_t index = 0; index < zone.rows.size(); ++index) {
      const Row& row = zone.rows[index];
      const RowSource& source = zone.circuit->rows[index];
      if (!can_show_overload(source, row) || !zone.verdicts[index].is_used) continue;
      const Vector2 variance = compute_injection_variance(row, zone.verdicts[index].fault_probability);
      sums[tree.bus_vertices[zone.zone][source.bus]] +=
          sum_entries(row.variance < kInfinity ? variance - row.variance : Vector2{}) /
          compute_squared_magnitude(zone.variables[zone.circuit->bus_variables[source.bus]].value);
    }
  }
  for (std::size_t index = sums.size(); index-- > 0;) {
    if (const Index parent = tree.vertices[index].parent; parent != kNoIndex) sums[parent] += sums[index];
  }
  return sums;
}

// A current that exceeds its rating by less than kAlternativeSigmaCount standard deviations.
struct Overload {
  std::size_t child = 0;
  Index branch = 0;
  VariableSolution* current = nullptr;
  const VariableSolution* voltage = nullptr;  // at the to end
  double excess_current = 0;
  bool is_at_border = false;

  // The limit is the root of the second moment of `power` about the estimate.
  void limit_sigma(const MeteredPower& power) const {
    const double magnitude = compute_magnitude(current->value);
    const double voltage_magnitude = compute_magnitude(voltage->value);
    const double sigma = std::sqrt(square(power.sigma) + square(power.magnitude - (voltage_magnitude * magnitude)) +
                                   square(magnitude * voltage->magnitude_sigma)) /
                         voltage_magnitude;
    if (!(kVisibleSigmaCount * sigma < excess_current)) return;
    current->magnitude_sigma =
        std::min(current->magnitude_sigma, std::max(sigma, excess_current / kAlternativeSigmaCount));
  }
};

std::vector<Overload> find_overloads(const FeederTree& tree, std::span<ZoneSolution> solutions) {
  std::vector<Overload> overloads;
  for (std::size_t child = 0; child < solutions.size(); ++child) {
    ZoneSolution& zone = solutions[child];
    for (const RowSource& source : zone.circuit->rows) {
      if (source.kind != RowKind::kDrop || source.branch == kNoIndex) continue;
      VariableSolution& current = zone.variables[zone.circuit->branch_variables[source.branch]];
      if (compute_squared_magnitude(current.value) < square(kHighLoading * source.capacity)) continue;
      const grid::PlanBranch& branch = zone.plan->branches[source.branch];
      const VariableSolution& from = zone.variables[zone.circuit->bus_variables[*branch.ends[0].bus]];
      const VariableSolution& to = zone.variables[zone.circuit->bus_variables[*branch.ends[1].bus]];
      // The rating of a line is a current. Any other is a power, at the end where that is larger.
      const double voltage =
          branch.kind == grid::BranchKind::kLine
              ? 1
              : std::max(compute_magnitude(from.value / branch.get_actual_ratio()), compute_magnitude(to.value));
      const double excess = compute_magnitude(current.value) - (source.capacity / voltage);
      if (!branch.rating || !(excess > 0) || excess >= kAlternativeSigmaCount * current.magnitude_sigma) continue;
      const auto is_foreign = [&](const grid::BranchEnd& end) {
        return !tree.vertices[tree.bus_vertices[zone.zone][*end.bus]].is_owned;
      };
      overloads.push_back({child, source.branch, &current, &to, excess, std::ranges::any_of(branch.ends, is_foreign)});
    }
  }
  return overloads;
}

}  // namespace

void add_metered_head_power(const SweptZones& zones, Problem& feeder_problem) {
  const FeederModel& model = *zones.model;
  for (const FeederBorder& border : model.borders) {
    const std::size_t child = std::ranges::find(zones.indices, border.zone) - zones.indices.begin();
    if (model.tree.vertices[border.foreign_vertex].parent != kNoIndex || child == zones.indices.size()) continue;
    const Circuit& circuit = model.circuits[border.zone];
    const Problem& zone = zones.levels[child].get_problem();
    const Index branch = std::ranges::find(circuit.branch_variables, border.current) - circuit.branch_variables.begin();
    const double capacity = compute_capacity(model.plan->zones[border.zone].branches[branch]);
    const auto variable =
        std::ranges::find(feeder_problem.variables, circuit.variables[border.current].get_key(), &Variable::get_key);
    // The voltage level, and so the current, is not known yet.
    const double current_sigma = kVoltageLevelSigma * capacity;
    const auto measures_head = [&](const Row& row) {
      return row.is_flow() && zone.get_terms(row).back().variable == border.current &&
             row.variance[0] < square(current_sigma);
    };
    if (compute_magnitude(feeder_problem.values[variable - feeder_problem.variables.begin()]) <
            capacity - (2 * current_sigma) ||
        std::ranges::any_of(zone.rows, measures_head))
      continue;
    variable->evidence.metered_power = estimate_metered_powers(zones, {}, {})[child][branch];
  }
}

void limit_overload_sigmas(const SweptZones& zones, const Alternatives& alternatives,
                           std::span<ZoneSolution> solutions) {
  const FeederTree& tree = zones.model->tree;
  const std::vector<Overload> overloads = find_overloads(tree, solutions);
  if (overloads.empty()) return;
  const std::vector<double> fault_variances = sum_fault_variances(tree, solutions);
  std::vector<std::vector<MeteredPower>> powers;
  for (const Overload& overload : overloads) {
    // Both feeders that hold a branch must round its current alike.
    if (overload.is_at_border) {
      overload.limit_sigma(overload.current->evidence.metered_power);
      continue;
    }
    // The second solution is skipped unless the fault variances, with a margin for losses, are what hides the overload.
    const Index vertex = tree.branch_vertices[zones.indices[overload.child]][overload.branch];
    const bool is_radial = vertex != kNoIndex && !tree.vertices[vertex].is_in_loop;
    const double fault_variance = is_radial ? fault_variances[vertex] : std::ranges::max(fault_variances);
    if (square(overload.current->magnitude_sigma) - (2 * fault_variance) >
        square(overload.excess_current / kVisibleSigmaCount))
      continue;
    if (powers.empty()) powers = estimate_metered_powers(zones, alternatives, solutions);
    overload.limit_sigma(powers[overload.child][overload.branch]);
  }
}

}  // namespace gridse::estimation
