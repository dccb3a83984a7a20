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

// Returns the root of the second moment of `power` about the estimate, as a current.
double compute_metered_sigma(const MeteredPower& power, const VariableSolution& current,
                             const VariableSolution& voltage) {
  const double magnitude = compute_magnitude(current.value);
  const double voltage_magnitude = compute_magnitude(voltage.value);
  return std::sqrt(square(power.sigma) + square(power.magnitude - (voltage_magnitude * magnitude)) +
                   square(magnitude * get_sigma_without_sag(voltage))) /
         voltage_magnitude;
}

MeteredPower compute_metered_power(const VariableSolution& current, const VariableSolution& voltage) {
  const double voltage_magnitude = compute_magnitude(voltage.value);
  const MeteredPower power{static_cast<float>(voltage_magnitude * current.magnitude_sigma),
                           static_cast<float>(voltage_magnitude * compute_magnitude(current.value))};
  return std::isfinite(power.sigma + power.magnitude) ? power : MeteredPower();
}

// Returns the standard deviation of a boundary's current, without the fault terms that a higher level has omitted.
double compute_boundary_sigma(std::span<const Term> terms, std::span<const VariableSolution> variables) {
  const VariableSolution& current = variables[terms.back().variable];
  return std::min(current.magnitude_sigma,
                  compute_metered_sigma(current.evidence.metered_power, current, variables[terms[0].variable]));
}

// Whether those terms are most of the variance of the boundary's current.
bool is_dominated_by_fault_terms(std::span<const Term> terms, std::span<const VariableSolution> variables) {
  return 2 * square(compute_boundary_sigma(terms, variables)) <
         square(variables[terms.back().variable].magnitude_sigma);
}

Vector2 compute_boundary_flow(std::span<const Term> terms, std::span<const VariableSolution> variables) {
  Complex current;
  for (const Term& term : terms) current += term.coefficient * variables[term.variable].value;
  return to_vector(variables[terms[0].variable].value * std::conj(current));
}

void set_estimated_flow(std::span<const Term> terms, std::span<const VariableSolution> variables, Row& boundary) {
  boundary.value = compute_boundary_flow(terms, variables);
  // No sensor determines such a flow, and the factor would hide the overload that the higher level has shown.
  const double factor = is_dominated_by_fault_terms(terms, variables) ? 1 : kBoundarySigmaFactor;
  const double sigma = factor * compute_boundary_sigma(terms, variables);
  boundary.total_variance = boundary.variance = Vector2{} + square(std::max(sigma, kBalanceFloor * boundary.capacity));
}

std::span<const Term> get_terms(const ZoneSolution& zone, const RowSource& source) {
  return std::span(zone.circuit->terms).subspan(source.first_term, source.term_count);
}

void set_boundary_prior(const FeederTree& tree, const RowSource& source, const ZoneSolution* solution, Row& row) {
  if (solution != nullptr && tree.vertices[tree.bus_vertices[solution->zone][source.bus]].parent != kNoIndex) {
    set_estimated_flow(get_terms(*solution, source), solution->variables, row);
  } else {
    row.total_variance = row.variance = Vector2{} + square(kUnknownFlowSigma * row.capacity);
  }
}

// The voltage level is fixed at the linearization point, which must therefore have the estimated flows at the borders.
void center_boundary_priors(std::span<const ZoneSolution> solutions, Problem& problem) {
  for (const Child* next = problem.children.data(); const ZoneSolution& zone : solutions) {
    for (const Index* index = (next++)->rows.data(); const RowSource& source : zone.circuit->rows) {
      if (source.kind == RowKind::kBoundary && *index != kNoIndex)
        problem.rows[*index].value = compute_boundary_flow(get_terms(zone, source), zone.variables);
      ++index;
    }
  }
}

bool is_in_doubt(const Row& row) { return row.is_rejected() || sum_entries(row.suspected_error_squares) > 0; }

Vector2 compute_trusted_variance(const Row& meter) {
  return compute_injection_variance(meter, compute_added_probability(meter, meter.fault_probability));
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
      powers.back()[source.branch] =
          compute_metered_power(solution.variables[child.variables[circuit.branch_variables[source.branch]]],
                                solution.variables[child.variables[circuit.bus_variables[source.bus]]]);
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
  center_boundary_priors(solutions, problem);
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
      } else if (can_show_overload(source, row) && !is_in_doubt(row) &&
                 !alternatives.shifts_voltage(model.tree.bus_vertices[zone][source.bus])) {
        row.total_variance = compute_trusted_variance(row);
      }
    }
  }
  return solve_branch_powers(zones, Level(std::move(problem), partition));
}

// Returns by vertex the variance that the meters' fault probabilities add to the injections of its subtree.
std::vector<double> sum_fault_variances(const FeederModel& model, std::span<const ZoneSolution> solutions) {
  const FeederTree& tree = model.tree;
  std::vector<double> sums(tree.vertices.size());
  for (const ZoneSolution& zone : solutions) {
    for (std::size_t index = 0; index < zone.rows.size(); ++index) {
      const Row& row = zone.rows[index];
      const RowSource& source = zone.circuit->rows[index];
      if (row.kind == RowKind::kBoundary && !tree.vertices[tree.bus_vertices[zone.zone][source.bus]].is_owned) {
        const auto terms = get_terms(zone, source);
        const double variance = square(zone.variables[terms.back().variable].magnitude_sigma) -
                                square(compute_boundary_sigma(terms, zone.variables));
        // One meter of another feeder can move the flows at all borders together.
        sums[tree.bus_vertices[zone.zone][source.bus]] += static_cast<double>(model.borders.size()) * variance;
      }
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

  void limit_sigma(const MeteredPower& power) const {
    const double sigma = compute_metered_sigma(power, *current, *voltage);
    if (!(kVisibleSigmaCount * sigma < excess_current)) return;
    current->magnitude_sigma =
        std::min(current->magnitude_sigma, std::max(sigma, excess_current / kAlternativeSigmaCount));
  }
};

std::vector<Overload> find_overloads(const FeederTree& tree, std::span<ZoneSolution> solutions) {
  std::vector<Overload> overloads;
  for (std::size_t child = 0; child < solutions.size(); ++child) {
    ZoneSolution& zone = solutions[child];
    for (const Index row : zone.circuit->get_row_indices(RowKind::kDrop)) {
      const RowSource& source = zone.circuit->rows[row];
      if (source.branch == kNoIndex || source.is_neutral) continue;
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

void add_metered_border_powers(const Problem& problem, const std::shared_ptr<const Partition>& local_partition,
                               LevelSolution& solution) {
  const auto is_trusted_meter = [](const Row& row) {
    return row.kind == RowKind::kInjection && row.fault_class == grid::Tolerance::kSensorFault && row.prior_odds > 0 &&
           row.prior_odds <= kPlausibleOdds && !is_in_doubt(row);
  };
  const auto can_hide_overload = [&](const Row& row) {
    if (row.kind != RowKind::kBoundary) return is_trusted_meter(row) && !row.is_checked && is_high_reading(row);
    return is_dominated_by_fault_terms(problem.get_terms(row), solution.variables);
  };
  if (std::ranges::none_of(problem.rows, can_hide_overload)) return;
  Problem trusted = problem;
  std::ranges::fill(trusted.level_sigmas, kFixedLevelSigma);
  for (Row& row : trusted.rows) {
    row.is_deferred = row.is_disputed = false;
    if (is_trusted_meter(row)) row.total_variance = compute_trusted_variance(row);
    if (row.kind == RowKind::kBoundary && !problem.is_root)
      set_estimated_flow(problem.get_terms(row), solution.variables, row);
  }
  const LevelSolution metered = Level(std::move(trusted), local_partition).solve({});
  // The other side of a boundary would not receive this level's result.
  std::vector<bool> is_boundary_current(problem.variables.size());
  for (const Row& row : problem.rows) {
    if (row.kind == RowKind::kBoundary) is_boundary_current[problem.get_terms(row).back().variable] = true;
  }
  for (const Row& row : problem.rows) {
    const auto terms = problem.get_terms(row);
    if (row.kind != RowKind::kDrop || is_boundary_current[terms[2].variable]) continue;
    MeteredPower& power = solution.variables[terms[2].variable].evidence.metered_power;
    power = std::min(power,
                     compute_metered_power(metered.variables[terms[2].variable], metered.variables[terms[0].variable]));
  }
}

void limit_overload_sigmas(const SweptZones& zones, const Alternatives& alternatives,
                           std::span<ZoneSolution> solutions) {
  const FeederTree& tree = zones.model->tree;
  const std::vector<Overload> overloads = find_overloads(tree, solutions);
  if (overloads.empty()) return;
  const std::vector<double> fault_variances = sum_fault_variances(*zones.model, solutions);
  std::vector<std::vector<MeteredPower>> powers;
  for (const Overload& overload : overloads) {
    // Both feeders that hold a branch must round its current alike.
    if (overload.is_at_border) {
      overload.limit_sigma(overload.current->evidence.metered_power);
      continue;
    }
    // The second solution is skipped unless the fault variances, with a margin for losses, are what hides the overload.
    const Index vertex = tree.branch_vertices[zones.indices[overload.child]][overload.branch];
    // Per phase, a load between two phases is in the tree of only one of them.
    const bool is_radial = vertex != kNoIndex && !tree.vertices[vertex].is_in_loop && !zones.model->is_per_phase();
    const double fault_variance = is_radial ? fault_variances[vertex] : std::ranges::max(fault_variances);
    if (square(overload.current->magnitude_sigma) - (2 * fault_variance) >
        square(overload.excess_current / kVisibleSigmaCount))
      continue;
    if (powers.empty()) powers = estimate_metered_powers(zones, alternatives, solutions);
    overload.limit_sigma(powers[overload.child][overload.branch]);
  }
}

}  // namespace gridse::estimation
