#include <boost/container/small_vector.hpp>
#include <functional>

#include "estimation/error_model/faults.h"
#include "estimation/level/level.h"
#include "estimation/level/voltage_channels.h"
#include "estimation/level/weight_updates.h"

namespace gridse::estimation {
namespace {

// Where nothing lies beyond a fragment, its readings alone set its voltage level.
constexpr double kFreeLevelSigma = 100;
// A zone whose factor would be larger, such as one bus with hundreds of branches, sends its rows instead.
constexpr std::size_t kFactorEntriesPerRow = 64;
// Pseudo voltages cannot check each other, and each that is deferred adds variables to a dense factor.
constexpr std::size_t kDeferredPseudoLimit = 16;
// Held voltages can leave every tap of a group unchecked, and each that is deferred adds variables to a dense factor.
constexpr std::size_t kDeferredTapLimit = 8;
// The same holds for the injections of a group, and for the voltages of each fragment above the feeders.
constexpr std::size_t kDeferredReadingLimit = 16;

struct Boundaries {
  int count = 0;
  double smallest_capacity = kInfinity;
  double largest_capacity = 0;
};

// By fragment.
boost::container::small_vector<Boundaries, 4> count_boundaries(const Problem& problem) {
  boost::container::small_vector<Boundaries, 4> boundaries(problem.fragments.size());
  for (const Row& row : problem.select_rows(RowKind::kBoundary)) {
    // The wires of one branch count once.
    if (row.kind != RowKind::kBoundary || problem.variables[problem.get_terms(row).back().variable].conductor > 1)
      continue;
    Boundaries& entry = boundaries[problem.get_fragment(row)];
    entry = {entry.count + 1, std::min<double>(entry.smallest_capacity, row.capacity),
             std::max<double>(entry.largest_capacity, row.capacity)};
  }
  return boundaries;
}

// Gauss-Newton steps oscillate along a flow that the readings barely determine. Aitken's relaxation shortens a step
// that reverses the previous one.
struct Relaxation {
  std::vector<Vector2> previous_steps;  // empty if that sweep had other weights
  double factor = 1;

  void update_factor(const Problem& problem, std::span<const Vector2> steps) {
    constexpr double kSmallestFactor = 0.1;
    double product = 0;
    double square_sum = 0;
    for (std::size_t index = 0; index < previous_steps.size(); ++index) {
      if (!problem.variables[index].is_voltage()) continue;
      const Vector2 difference = previous_steps[index] - steps[index];
      product += sum_entries(previous_steps[index] * difference);
      square_sum += sum_entries(difference * difference);
    }
    factor = product > 0 ? std::clamp(factor * product / square_sum, kSmallestFactor, 1.0) : 1;
  }
};

struct CommonStep {
  std::array<Vector2, 2> ratios;  // of the step to the value: of a current, and of a voltage
  Vector2 rotor;
};

// Takes as much of the step as a linearization can be trusted for. Returns the largest relative change of a voltage.
// A common rotation is applied exactly, and does not count. A fragment without a voltage reading keeps its voltage
// level and takes only the new powers, because its measured losses give a worse level than the start point.
double apply_step(Problem& problem, std::span<const Index> roots, Posterior& posterior, Relaxation& relaxation) {
  boost::container::small_vector<CommonStep, 4> common_steps;
  for (const Index root : roots) {
    Complex common_step = to_complex(posterior.steps[root]) / problem.values[root];
    if (problem.fragments[common_steps.size()].has_voltage_reading) common_step.real(0);
    common_steps.push_back(
        {{to_vector(-std::conj(common_step)), to_vector(common_step)}, to_vector(create_rotor(common_step.imag()))});
  }
  double largest_square = 0;
  double square_sum = 0;
  const std::span variables(problem.variables);
  Complex* const values = problem.values.data();
  Vector2* const steps = posterior.steps.data();
  for (std::size_t index = 0; index < variables.size(); ++index) {
    const Variable& variable = variables[index];
    if (variable.kind == VariableKind::kLoadFactor) continue;
    const auto value = std::bit_cast<Vector2>(values[index]);
    steps[index] -= multiply_complex(value, common_steps[variable.fragment].ratios[variable.is_voltage() ? 1 : 0]);
    const double step_square = sum_entries(steps[index] * steps[index]);
    square_sum += step_square;
    if (variable.is_voltage() && step_square > largest_square * sum_entries(value * value)) [[unlikely]]
      largest_square = step_square / sum_entries(value * value);
  }
  if (!std::isfinite(square_sum)) return 0;
  const double distance = std::sqrt(largest_square);
  relaxation.update_factor(problem, posterior.steps);
  const double scale = relaxation.factor = std::min(relaxation.factor, 2 * kNonlinearStep / distance);
  for (std::size_t index = 0; index < variables.size(); ++index) {
    const Vector2 value = std::bit_cast<Vector2>(values[index]) + (steps[index] * scale);
    values[index] = to_complex(variables[index].kind == VariableKind::kLoadFactor
                                   ? value
                                   : multiply_complex(value, common_steps[variables[index].fragment].rotor));
  }
  return distance;
}

Index count_contradicted_drops(const Problem& problem, const Partition& partition, const Posterior& posterior) {
  return std::ranges::count_if(partition.trunk_rows, [&](Index index) {
    if (problem.rows[index].kind != RowKind::kDrop) return false;
    const Matrix2 weight = problem.compute_weight(problem.rows[index]);
    const auto [error, covariance] = predict_row(posterior.rows[index], weight);
    // The last test of a tap has changed its weight. With a leverage near 1, that alone gives any chi-square.
    return std::abs(covariance(0, 0)) < square(kLargestModelError) &&
           sum_entries((weight * posterior.rows[index].residual) * error) > kSuspectChiSquare;
  });
}

bool is_voltage_reading(const Row& row) { return row.kind == RowKind::kVoltage && row.prior_odds > 0; }

bool is_revocable_rejection(const Row& row) { return row.is_rejected() && row.prior_odds < kInfinity; }

bool is_refutable(const Row& row) { return row.prior_odds > 0 || row.is_pseudo_observation(); }

// Of an injection reading about its prior.
double compute_prior_chi_square(const Row& row) {
  return sum_entries((row.value - row.fallback) * (row.value - row.fallback) / (row.fault_variance + row.variance));
}

// It is rejected, or accepted far from its prior. On the trunk, either verdict may rest on the priors of the
// boundaries.
bool is_contradicted_injection(const Row& row) {
  return row.kind == RowKind::kInjection && row.prior_odds < 1 &&
         (row.is_rejected() ||
          (row.fault_class == grid::Tolerance::kSensorFault && compute_prior_chi_square(row) > kSuspectChiSquare));
}

// A level can rule out a gross fault of a flow, and still leave a smaller one that the next level shows.
bool is_doubted_flow(const Row& row) {
  return row.is_flow() && !row.is_rejected() && row.fault_probability > 2 * row.prior_odds;
}

bool is_undecided(const Row& row) {
  return (!row.is_checked || is_contradicted_injection(row) || is_doubted_flow(row)) && is_refutable(row);
}

// Whether a higher level has more to say about a row that this level has left unchecked.
bool is_checkable_above(const Problem& problem, const Row& row, const Partition& partition,
                        const Boundaries& boundaries) {
  if (boundaries.count == 0) return false;
  if (problem.is_tree_node && row.is_flow()) return true;
  if (problem.is_tree_node)
    return row.kind == RowKind::kVoltage && !problem.fragments[problem.get_fragment(row)].has_level;
  if (row.kind == RowKind::kVoltage) return true;
  if (row.is_checked) return partition.is_in_trunk(problem.get_terms(row)[0]);
  // A smaller error disappears in the flows of the next level.
  const double visible_square = square(kVisibleFlow * boundaries.smallest_capacity);
  const double large_square = square(kVisibleSigmaCount) * visible_square;
  // Other groups show the voltage at a main transformer. A group with a level knows that at a distribution transformer.
  if (row.kind == RowKind::kDrop && problem.is_above_feeders &&
      problem.fragments[problem.get_fragment(row)].has_level && row.fault_probability < kNegligibleFaultOdds &&
      row.capacity < kVisibleSigmaCount * kVisibleFlow * boundaries.largest_capacity)
    return false;
  if (row.kind == RowKind::kInjection) {
    const Vector2 squares = (row.value - row.fallback) * (row.value - row.fallback);
    // A meter that reads 0 is this many standard deviations from its prior.
    constexpr double kUnusualSigmaCount = kDefaultLoadLevel / kSmallestLoadSpread;
    const bool is_unusual = row.is_rejected() || compute_prior_chi_square(row) > square(kUnusualSigmaCount);
    return (is_unusual && sum_entries(squares) > visible_square) || row.fault_variance[0] > large_square;
  }
  if (boundaries.count > 1 && partition.is_in_trunk(problem.get_terms(row).back())) return true;
  // On a lateral, a tap needs voltage readings beyond it, and a flow a large unmetered injection.
  return row.kind == RowKind::kDrop ? row.predicted_variance < square(2 * kVoltageLevelSigma)
                                    : row.predicted_variance > large_square;
}

// A coordinator tests a tap anew, and a lone voltage reading at its bus then loses against it. If the tap goes up, the
// next level may still find it wrong, and must be able to accept that reading.
void defer_voltages_at_taps(Problem& problem) {
  boost::container::small_vector<Index, 16> voltages;
  for (const Row& row : problem.rows) {
    if (row.kind == RowKind::kDrop && row.is_deferred && !row.is_checked && row.prior_odds > 0)
      voltages.insert(voltages.end(), {problem.get_terms(row)[0].variable, problem.get_terms(row)[1].variable});
  }
  for (Row& row : problem.rows) {
    if (row.kind == RowKind::kVoltage && is_revocable_rejection(row) && !row.is_stacked)
      row.is_deferred |= std::ranges::count(voltages, problem.get_terms(row)[0].variable) > 0;
  }
}

// Of the deferred rows that `is_selected` accepts, only the `limit` with the largest `get_priority` stay deferred.
void limit_deferred_rows(std::vector<Row*> rows, std::size_t limit, const auto& is_selected, const auto& get_priority) {
  std::erase_if(rows, [&](const Row* row) { return !row->is_deferred || !is_selected(*row); });
  if (rows.size() <= limit) return;
  std::ranges::stable_sort(rows, std::greater(), [&](const Row* row) { return get_priority(*row); });
  for (Row* const row : std::span(rows).subspan(limit)) row->is_deferred = false;
}

double compute_expected_squared_error(const Row& row) {
  return row.fault_probability * sum_entries(row.fault_variance);
}

// A tap's error reaches every bus behind it, so a large transformer goes first.
void limit_deferred_taps(const Problem& problem, std::vector<Row*> rows) {
  if (!problem.is_above_feeders) return;
  limit_deferred_rows(
      std::move(rows), kDeferredTapLimit, [](const Row& row) { return row.kind == RowKind::kDrop; },
      [](const Row& row) { return compute_expected_squared_error(row) * row.capacity; });
}

// The injections that are farthest from their priors go first, and the most precise voltages.
void limit_deferred_readings(const Problem& problem, const std::vector<Row*>& rows) {
  if (!problem.is_above_feeders) return;
  limit_deferred_rows(
      rows, kDeferredReadingLimit, [](const Row& row) { return row.kind == RowKind::kInjection; },
      [](const Row& row) {
        const Vector2 distance = row.variance < kInfinity ? row.value - row.fallback : Vector2{};
        return sum_entries(row.fault_variance + (distance * distance));
      });
  for (Index fragment = 0; fragment < problem.fragments.size(); ++fragment) {
    limit_deferred_rows(
        rows, kDeferredReadingLimit,
        [&](const Row& row) { return is_voltage_reading(row) && problem.get_fragment(row) == fragment; },
        [](const Row& row) { return -row.variance[0]; });
  }
}

// In a mesh, the priors of the boundaries leave most flows unchecked. Deferring all of them would make a factor grow
// with the mesh's area instead of its perimeter, so only those with the largest expected squared error are deferred.
void limit_deferred_flows(std::vector<Row*> rows, std::size_t limit) {
  limit_deferred_rows(std::move(rows), limit, std::mem_fn(&Row::is_flow), compute_expected_squared_error);
}

// Keeps at most kDeferredPseudoLimit deferred, evenly spaced. No higher level could refute the others, so they lose
// their weight unless a measured voltage has tested them.
void limit_deferred_pseudo_voltages(const Problem& problem, std::vector<Row*> rows) {
  std::erase_if(rows,
                [](const Row* row) { return !row->is_deferred || !row->is_pseudo_observation() || row->is_flow(); });
  if (rows.size() <= kDeferredPseudoLimit) return;
  std::vector<bool> is_measured;
  std::ranges::transform(problem.fragments, std::back_inserter(is_measured), &Fragment::has_level);
  for (const Row& row : problem.rows) {
    if (is_voltage_reading(row) && !row.is_rejected()) is_measured[problem.get_fragment(row)] = true;
  }
  const std::size_t stride = (rows.size() + kDeferredPseudoLimit - 1) / kDeferredPseudoLimit;
  std::vector<std::size_t> counts(problem.fragments.size());
  for (Row* const row : rows) {
    const Index fragment = problem.get_fragment(*row);
    row->is_deferred = counts[fragment]++ % stride == 0;
    if (!row->is_deferred && !is_measured[fragment]) row->total_variance = Vector2{kInfinity, kInfinity};
  }
}

void prepare_observation(const Problem& problem, bool keeps_rejection, Row& row) {
  // A row that a lower level has rejected starts three standard deviations off. That is too weak to reject
  // another, yet the flows at the two ends of a wrong tie can confirm each other.
  const Vector2 suspected_variance = row.is_rejected() && keeps_rejection ? row.fault_variance / 9 : Vector2{};
  reset_row(row, row.kind == RowKind::kVoltage
                     ? linearize_voltage(row, problem.values[problem.get_terms(row)[0].variable]).residual
                     : problem.linearize(row).residual);
  row.total_variance += suspected_variance;
  // A magnitude is linearized along its current, so the other rows must find the direction of that first.
  if (row.kind == RowKind::kCurrentMagnitude && !problem.settings.is_repetition)
    row.total_variance += square(row.value[0] / kStartUncertainty);
  // Pseudo values would confirm each other, so the first sweep tests them against the other rows alone.
  row.is_admitted = false;
  if (row.is_pseudo_observation()) row.total_variance += square((row.is_flow() ? row.capacity : 1) / kStartUncertainty);
}

// For a level above the feeders that has load factors. With a low starting weight, a flow would be rejected before it
// could contradict one. So a flow that has widened its own feeder's keeps its weight, and one that was rejected without
// any factor starts anew.
void restart_flows(const Child& child, Problem& problem) {
  bool has_factor = false;
  bool has_widened_factor = false;
  for (const Row& row : child.factor->rows) {
    has_factor |= row.kind == RowKind::kLoadFactor;
    has_widened_factor |= row.kind == RowKind::kLoadFactor && row.total_variance[0] > row.variance[0];
  }
  for (const Index* next = child.rows.data(); const Row& row : child.factor->rows) {
    const Index index = *next++;
    if ((row.kind != RowKind::kPower && row.kind != RowKind::kLocalCurrent) || row.prior_odds == 0 ||
        row.prior_odds > 1)
      continue;
    if (row.is_rejected() && !has_factor) prepare_observation(problem, /*keeps_rejection=*/false, problem.rows[index]);
    if (!row.is_rejected() && has_widened_factor) problem.rows[index].total_variance = row.total_variance;
  }
}

// Between two sources, magnitudes hardly determine the flow that only rotates the voltages. So a closed tie has a prior
// (journal/tie-prior.md).
void add_tie_priors(Problem& problem) {
  for (const Row& row : problem.rows) {
    if (row.kind != RowKind::kDrop || problem.fragments[problem.get_fragment(row)].source_count < 2) continue;
    const Index current = problem.get_terms(row).back().variable;
    if (problem.variables[current].tie_side_count < 2) continue;
    problem.tie_sigmas.resize(problem.variables.size());
    problem.tie_sigmas[current] = kTiePriorSigma * row.capacity;
  }
}

// For a feeder: a border needs no prior if it has a reading, or if all others of a fragment without a source do. That
// prior would vote against an overload that the readings show.
void exempt_determined_ties(Problem& problem) {
  std::vector<bool> is_measured(problem.variables.size());
  for (const Row& row : problem.rows) {
    if ((row.kind == RowKind::kPower || row.kind == RowKind::kLocalCurrent) && !row.is_rejected() &&
        row.is_delivered(0))
      is_measured[problem.get_terms(row).back().variable] = true;
  }
  // By fragment. The wires of one branch have its ID.
  std::vector<std::vector<Variable*>> unmeasured(problem.fragments.size());
  for (const Row& row : problem.rows) {
    if (row.kind != RowKind::kBoundary) continue;
    const Index current = problem.get_terms(row).back().variable;
    if (is_measured[current]) {
      problem.variables[current].tie_side_count = 0;
    } else {
      unmeasured[problem.get_fragment(row)].push_back(&problem.variables[current]);
    }
  }
  for (std::size_t fragment = 0; const auto& currents : unmeasured) {
    if (problem.fragments[fragment++].source_count > 0) continue;
    if (!std::ranges::all_of(currents, [&](const Variable* current) { return current->id == currents[0]->id; }))
      continue;
    for (Variable* const current : currents) current->tie_side_count = 0;
  }
}

// Returns by variable whether it is the current of a boundary row.
ScratchVector<std::uint8_t> mark_boundary_currents(const Problem& problem) {
  ScratchVector<std::uint8_t> is_boundary_current(problem.variables.size());
  for (const Row& row : problem.select_rows(RowKind::kBoundary)) {
    if (row.kind == RowKind::kBoundary) is_boundary_current[problem.get_terms(row).back().variable] = 1;
  }
  return is_boundary_current;
}

void defer_phasors_without_frame(Problem& problem) {
  mark_frames(problem);
  for (Row& row : problem.select_rows(RowKind::kUnbalance)) {
    // Its weight depends on whether any level has a phasor.
    if (row.kind == RowKind::kUnbalance && problem.settings.is_plain)
      row.is_deferred |= !problem.fragments[problem.get_fragment(row)].has_phasor;
  }
  for (Row& row : problem.select_rows(RowKind::kVoltage, RowKind::kCurrentMagnitude)) {
    if (row.kind == RowKind::kGlobalCurrent || row.is_phasor())
      row.is_deferred |= row.is_delivered(0) && !problem.fragments[problem.get_fragment(row)].has_frame;
  }
}

// Marks the anchor (rows/anchors.h) of each fragment that a flow can cross. The unknown flows widen each magnitude with
// its distance from the voltage readings, so the most precise one is their center.
void select_anchors(Problem& problem, const LinearSystem& system, Posterior& posterior) {
  const auto boundaries = count_boundaries(problem);
  std::vector<Index> candidates;
  for (const Child& child : problem.children) {
    std::ranges::copy_if(child.get_columns(), std::back_inserter(candidates), [&](Index index) {
      const Variable& variable = problem.variables[index];
      const Fragment& fragment = problem.fragments[variable.fragment];
      return variable.kind == VariableKind::kBusVoltage && boundaries[variable.fragment].count > 1 &&
             fragment.has_voltage_reading && !fragment.has_frame;
    });
  }
  if (candidates.empty()) return;
  system.complete_row_covariances(posterior);
  std::ranges::stable_sort(candidates, {}, [&](Index index) {
    return std::fmin(posterior.covariances[index].compute_quadratic_form(to_vector(normalize(problem.values[index]))),
                     kInfinity);
  });
  std::vector<bool> has_anchor(problem.fragments.size());
  for (const Index index : candidates) {
    Variable& variable = problem.variables[index];
    variable.is_anchor |= !has_anchor[variable.fragment];
    has_anchor[variable.fragment] = true;
  }
}

// Whether the step of `posterior` is too small to need another linearization.
bool is_linear_step(Problem& problem, const Partition& partition, Posterior posterior) {
  std::vector<Complex> values = problem.values;
  Relaxation relaxation;
  const double distance = apply_step(problem, partition.roots, posterior, relaxation);
  problem.values = std::move(values);
  return distance < kLinearStep;
}

// Solves and reweights `problem` at its present linearization point. In the reduction tree, further sweeps follow
// without an elimination, and `sweep` counts them. Returns whether the last one has changed a verdict or a weight.
bool run_linear_sweeps(Problem& problem, const LinearSystem& system, Posterior& posterior, int& sweep) {
  system.solve(problem, {}, Detail::kFaultTests, posterior);
  if (!WeightUpdates::is_applicable(problem, system.get_partition())) return reweight_rows(problem, posterior);
  WeightUpdates updates(problem, system, posterior);
  for (; reweight_rows(problem, posterior); ++sweep) {
    if (sweep + 1 == kSweepLimit || !is_linear_step(problem, system.get_partition(), posterior) ||
        !updates.update_posterior(problem, posterior))
      return true;
  }
  return false;
}

}  // namespace

void prepare_sweeps(Problem& problem) {
  for (std::size_t fragment = 0; const Boundaries& boundaries : count_boundaries(problem)) {
    const bool is_complete = boundaries.count == 0 || problem.is_root;
    const bool is_measured = problem.fragments[fragment++].has_voltage_reading;
    problem.level_sigmas.push_back(is_complete && is_measured ? kFreeLevelSigma : kVoltageLevelSigma);
  }
  // A zone knows only its own part of a load factor's effect, so its feeder decides anew between the factor and a
  // sensor.
  const bool keeps_rejections = problem.is_above_feeders || problem.children.empty() || !problem.has_load_factor();
  // The other rows of a zone already have their first weights.
  const RowKind last_kind = problem.settings.is_plain ? RowKind::kUnbalance : RowKind::kCurrentMagnitude;
  for (Row& row : problem.select_rows(RowKind::kVoltage, last_kind)) {
    if (row.is_observation()) {
      prepare_observation(problem, keeps_rejections, row);
    } else if (!problem.children.empty()) {
      reset_row(row);
    }
    // Plain least squares assumes only the angles between the phases, and only if no phasor measures an angle.
    if (row.kind == RowKind::kUnbalance && problem.settings.is_plain) {
      const bool has_phasor = problem.fragments[problem.get_fragment(row)].has_phasor;
      row.total_variance = Vector2{square(kFreeUnbalance), square(has_phasor ? kFreeUnbalance : kReadingFloor)};
    }
    // Only a voltage phasor relates the frame of a current to the voltages.
    if (row.kind == RowKind::kGlobalCurrent && !problem.fragments[problem.get_fragment(row)].has_phasor)
      row.total_variance = Vector2{kInfinity, kInfinity};
  }
  if (problem.is_above_feeders && !problem.settings.is_plain) add_tie_priors(problem);
  if (!problem.is_above_feeders || !problem.has_load_factor()) return;
  for (const Child& child : problem.children) restart_flows(child, problem);
}

void run_sweeps(Problem& problem, const std::shared_ptr<const Partition>& partition, const std::stop_token& stop) {
  thread_local LinearSystem system;
  thread_local Posterior posterior;
  const std::vector<Complex> start_values = problem.settings.is_repetition ? problem.values : std::vector<Complex>();
  const bool counts_drops = !problem.is_above_feeders && !problem.children.empty();
  std::vector<Complex> linearization_point;
  Relaxation relaxation;
  prepare_sweeps(problem);
  for (int sweep = 0; sweep < kSweepLimit && !stop.stop_requested(); ++sweep) {
    system.eliminate(problem, partition);
    const bool has_changed = run_linear_sweeps(problem, system, posterior, sweep);
    if (counts_drops) linearization_point = problem.values;
    const bool is_linear = apply_step(problem, partition->roots, posterior, relaxation) < kLinearStep;
    if (is_linear && !has_changed) break;
    relaxation.previous_steps.clear();
    if (!has_changed) relaxation.previous_steps.assign(posterior.steps.begin(), posterior.steps.end());
    // The children's frames did not fit together yet, so what seemed a contradiction may be a linearization error.
    if (sweep == 0 && !is_linear && !problem.children.empty()) {
      for (Row& row : problem.rows) row.suspected_error_squares = Vector2{};
    }
  }
  if (stop.stop_requested()) return;
  if (counts_drops) {
    exempt_determined_ties(problem);
    system.complete_row_covariances(posterior);
    // A drop's weight depends on its current, and must be the one that `posterior` was computed with.
    problem.values.swap(linearization_point);
    problem.contradicted_drop_count = count_contradicted_drops(problem, *partition, posterior);
    problem.values.swap(linearization_point);
  }
  if (problem.is_above_feeders && !problem.is_root) select_anchors(problem, system, posterior);
  cover_common_voltage_faults(problem, partition);
  if (problem.settings.is_repetition && !problem.is_root) problem.values = start_values;
}

void mark_frames(Problem& problem) {
  for (const Row& row : problem.select_rows(RowKind::kVoltage)) {
    if (row.kind != RowKind::kVoltage || row.is_weightless() || row.is_deferred || row.is_rejected()) continue;
    Fragment& fragment = problem.fragments[problem.get_fragment(row)];
    fragment.has_level = true;
    fragment.has_frame |= row.is_phasor();
  }
}

void defer_rows(Problem& problem, PartitionCache& cache, std::size_t flow_limit) {
  const auto is_boundary_current = mark_boundary_currents(problem);
  const auto has_boundary_current = [&, terms = problem.terms->data()](const Row& row) {
    return is_boundary_current[terms[row.first_term + row.term_count - 1].variable] != 0;
  };
  const auto boundaries = count_boundaries(problem);
  const bool defers_factor = !problem.is_above_feeders && problem.has_load_factor();
  const bool defers_rejections = problem.children.empty() && defers_factor;
  std::vector<Row*> candidates;
  candidates.reserve(problem.rows.size() / 2);
  for (Row& row : problem.rows) {
    if (row.kind == RowKind::kDrop) {
      row.is_deferred = has_boundary_current(row);
    } else if (!row.is_flow()) {
      // The readings that can show the error of a feeder's load factor include those of its substation.
      row.is_deferred = row.kind == RowKind::kBoundary || (row.kind == RowKind::kLoadFactor && defers_factor);
    } else if (has_boundary_current(row)) {
      row.is_deferred = is_refutable(row);
      row.is_disputed = is_revocable_rejection(row) && row.is_checked && !problem.children.empty();
    } else {
      row.is_deferred =
          defers_rejections && is_revocable_rejection(row) && boundaries[problem.get_fragment(row)].count > 0;
    }
    if (!row.is_deferred && is_undecided(row)) candidates.push_back(&row);
  }
  const auto partition = cache.get_partition(problem, Scope::kFactor);
  const std::size_t column_count = partition->get_columns().size();
  if (problem.children.empty() && column_count * column_count > kFactorEntriesPerRow * problem.rows.size()) {
    for (Row& row : problem.rows) row.is_deferred = true;
    return;
  }
  for (Row* const row : candidates) {
    // A voltage that has contradicted a load factor must have its whole weight where that is judged again.
    row->is_deferred = (defers_factor && is_voltage_reading(*row)) ||
                       is_checkable_above(problem, *row, *partition, boundaries[problem.get_fragment(*row)]);
  }
  std::erase_if(candidates, [](const Row* row) { return !row->is_deferred; });
  limit_deferred_pseudo_voltages(problem, candidates);
  limit_deferred_taps(problem, candidates);
  limit_deferred_readings(problem, candidates);
  limit_deferred_flows(std::move(candidates), flow_limit);
  if (!problem.children.empty()) defer_voltages_at_taps(problem);
  defer_phasors_without_frame(problem);
}

}  // namespace gridse::estimation
