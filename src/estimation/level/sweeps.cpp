#include <boost/container/small_vector.hpp>

#include "estimation/error_model/faults.h"
#include "estimation/level/level.h"

namespace gridse::estimation {
namespace {

// Where nothing lies beyond a fragment, its readings alone set its voltage level.
constexpr double kFreeLevelSigma = 100;
// For a coordinator without a voltage reading. Factors that were linearized at different levels only seem to measure
// it.
constexpr double kFixedLevelSigma = kLinearStep / 10;

struct Boundaries {
  int count = 0;
  double smallest_capacity = kInfinity;
};

// By fragment.
std::vector<Boundaries> count_boundaries(const Problem& problem) {
  std::vector<Boundaries> boundaries(problem.fragments.size());
  for (const Row& row : problem.rows) {
    if (row.kind != RowKind::kBoundary) continue;
    Boundaries& entry = boundaries[problem.get_fragment(row)];
    entry = {entry.count + 1, std::min<double>(entry.smallest_capacity, row.capacity)};
  }
  return boundaries;
}

// Takes as much of the step as a linearization can be trusted for. Returns the largest relative change of a voltage.
// A common rotation is applied exactly, and does not count.
double apply_step(Problem& problem, std::span<const Index> roots, Posterior& posterior) {
  boost::container::small_vector<std::pair<double, Complex>, 4> rotations;
  for (const Index root : roots) {
    const double angle = (to_complex(posterior.steps[root]) / problem.values[root]).imag();
    rotations.emplace_back(angle, create_rotor(angle));
  }
  double largest_square = 0;
  double square_sum = 0;
  for (std::size_t index = 0; index < problem.values.size(); ++index) {
    posterior.steps[index] -=
        to_vector(problem.values[index] * Complex(0, rotations[problem.variables[index].fragment].first));
    const double step_square = sum_entries(posterior.steps[index] * posterior.steps[index]);
    const double value_square = compute_squared_magnitude(problem.values[index]);
    square_sum += step_square;
    if (problem.variables[index].is_voltage() && step_square > largest_square * value_square)
      largest_square = step_square / value_square;
  }
  if (!std::isfinite(square_sum)) return 0;
  const double distance = std::sqrt(largest_square);
  const double scale = std::min(1.0, 2 * kNonlinearStep / distance);
  for (std::size_t index = 0; index < problem.values.size(); ++index) {
    problem.values[index] = rotations[problem.variables[index].fragment].second *
                            (problem.values[index] + to_complex(posterior.steps[index] * scale));
  }
  return distance;
}

// Without a voltage reading, the prior of the level keeps its first mean. One that followed the present value would let
// the noise of the measured losses move the level further in each sweep.
void update_level_offsets(Problem& problem, std::span<const Index> roots, std::span<const double> start_levels) {
  for (std::size_t fragment = 0; fragment < roots.size() && !problem.is_root; ++fragment) {
    if (problem.fragments[fragment].has_voltage_reading) continue;
    problem.level_offsets.resize(roots.size());
    problem.level_offsets[fragment] = start_levels[fragment] - compute_magnitude(problem.values[roots[fragment]]);
  }
}

Index count_contradicted_drops(const Problem& problem, const Partition& partition, const Posterior& posterior) {
  return std::ranges::count_if(partition.trunk_rows, [&](Index index) {
    if (problem.rows[index].kind != RowKind::kDrop) return false;
    const Matrix2 weight = problem.compute_weight(problem.rows[index]);
    return sum_entries((weight * posterior.rows[index].residual) * predict_row(posterior.rows[index], weight).error) >
           kSuspectChiSquare;
  });
}

// On the trunk, such a verdict may rest on the priors of the boundaries.
bool is_contradicted_injection(const Row& row) {
  return row.kind == RowKind::kInjection && row.is_rejected() && row.prior_odds < 1;
}

// Whether a higher level has more to say about a row that this level has left unchecked.
bool is_checkable_above(const Problem& problem, const Row& row, const Partition& partition,
                        const Boundaries& boundaries) {
  if (boundaries.count == 0) return false;
  if (row.kind == RowKind::kVoltage) return true;
  if (row.is_checked) return partition.is_in_trunk(problem.get_terms(row)[0]);
  // A smaller error disappears in the flows of the next level.
  const double visible_square = square(kVisibleFlow * boundaries.smallest_capacity);
  const double large_square = square(kVisibleSigmaCount) * visible_square;
  if (row.kind == RowKind::kInjection) {
    const Vector2 squares = (row.value - row.fallback) * (row.value - row.fallback);
    const bool is_unusual =
        row.is_rejected() || sum_entries(squares / (row.fault_variance + row.variance)) > square(kVisibleSigmaCount);
    return (is_unusual && sum_entries(squares) > visible_square) || row.fault_variance[0] > large_square;
  }
  if (boundaries.count > 1 && partition.is_in_trunk(problem.get_terms(row).back())) return true;
  // On a lateral, a tap needs voltage readings beyond it, and a flow a large unmetered injection.
  return row.kind == RowKind::kDrop ? row.predicted_variance < square(2 * kVoltageLevelSigma)
                                    : row.predicted_variance > large_square;
}

}  // namespace

void prepare_sweeps(Problem& problem) {
  for (std::size_t fragment = 0; const Boundaries& boundaries : count_boundaries(problem)) {
    const bool is_complete = boundaries.count == 0 || problem.is_root;
    const double measured_sigma = is_complete ? kFreeLevelSigma : kVoltageLevelSigma;
    const double unmeasured_sigma = problem.children.empty() || problem.is_root ? kVoltageLevelSigma : kFixedLevelSigma;
    problem.level_sigmas.push_back(problem.fragments[fragment++].has_voltage_reading ? measured_sigma
                                                                                     : unmeasured_sigma);
  }
  for (Row& row : problem.rows) {
    if (row.is_observation()) {
      // A row that a lower level has rejected starts three standard deviations off. That is too weak to reject
      // another, yet the
      // flows at the two ends of a wrong tie can confirm each other.
      const Vector2 suspected_variance = row.is_rejected() ? row.fault_variance / 9 : Vector2{};
      reset_row(row, problem.linearize(row).residual);
      row.total_variance += suspected_variance;
    } else if (!problem.children.empty()) {
      reset_row(row);
    }
    // Only a voltage phasor relates the frame of a current to the voltages.
    if (row.kind == RowKind::kGlobalCurrent && !problem.fragments[problem.get_fragment(row)].has_phasor)
      row.total_variance = Vector2{kInfinity, kInfinity};
  }
}

void run_sweeps(Problem& problem, const std::shared_ptr<const Partition>& partition, const std::stop_token& stop) {
  thread_local LinearSystem system;
  thread_local Posterior posterior;
  const std::vector<Complex> start_values = problem.settings.is_repetition ? problem.values : std::vector<Complex>();
  prepare_sweeps(problem);
  boost::container::small_vector<double, 4> start_levels;
  for (const Index root : partition->roots) start_levels.push_back(compute_magnitude(problem.values[root]));
  for (int sweep = 0; sweep < kSweepLimit && !stop.stop_requested(); ++sweep) {
    update_level_offsets(problem, partition->roots, {start_levels.data(), start_levels.size()});
    system.eliminate(problem, partition);
    system.solve(problem, {}, Detail::kFaultTests, posterior);
    const bool has_changed = reweight_rows(problem, posterior);
    if (apply_step(problem, partition->roots, posterior) < kLinearStep && !has_changed) break;
  }
  if (problem.is_root) return;
  if (!problem.children.empty())
    problem.contradicted_drop_count = count_contradicted_drops(problem, *partition, posterior);
  if (problem.settings.is_repetition) {
    problem.values = start_values;
    return;
  }
  if (problem.settings.is_plain) return;
  // A power is a product, so its error is the square of that of the voltage level, here at two standard deviations.
  for (const Index root : partition->roots) {
    const bool is_fixed = problem.level_sigmas[problem.variables[root].fragment] == kFixedLevelSigma;
    const double variance =
        is_fixed ? kInfinity
                 : posterior.covariances[root].compute_quadratic_form(to_vector(normalize(problem.values[root])));
    problem.linearization_error =
        std::max(problem.linearization_error, 4 * std::min(variance, square(kVoltageLevelSigma)));
  }
}

void mark_frames(Problem& problem) {
  for (const Row& row : problem.rows) {
    if (row.is_phasor() && !row.is_deferred && !row.is_rejected())
      problem.fragments[problem.get_fragment(row)].has_frame = true;
  }
}

void defer_rows(Problem& problem, PartitionCache& cache) {
  std::vector<bool> is_boundary_current(problem.variables.size());
  for (Row& row : problem.rows) {
    row.is_deferred = row.kind == RowKind::kBoundary;
    if (row.is_deferred) is_boundary_current[problem.get_terms(row).back().variable] = true;
  }
  std::vector<Row*> candidates;
  for (Row& row : problem.rows) {
    if (row.kind == RowKind::kDrop) row.is_deferred = is_boundary_current[problem.get_terms(row).back().variable];
    if (row.is_observation() && is_boundary_current[problem.get_terms(row).back().variable]) {
      row.is_deferred = row.prior_odds > 0;
      row.is_disputed = row.is_rejected() && row.is_checked && row.prior_odds < kInfinity && !problem.children.empty();
    }
    if (!row.is_deferred && (!row.is_checked || is_contradicted_injection(row)) && row.prior_odds > 0)
      candidates.push_back(&row);
  }
  const std::vector<Boundaries> boundaries = count_boundaries(problem);
  const auto partition = cache.get_partition(problem, Scope::kFactor);
  for (Row* const row : candidates) {
    row->is_deferred = is_checkable_above(problem, *row, *partition, boundaries[problem.get_fragment(*row)]);
  }
  mark_frames(problem);
  for (Row& row : problem.rows) {
    if (row.kind == RowKind::kGlobalCurrent || row.is_phasor())
      row.is_deferred |= row.is_delivered(0) && !problem.fragments[problem.get_fragment(row)].has_frame;
  }
}

}  // namespace gridse::estimation
