#include "estimation/level/level.h"

#include <boost/container/flat_map.hpp>

#include "estimation/error_model/faults.h"
#include "estimation/error_model/significance.h"
#include "estimation/level/frame_alignment.h"
#include "estimation/level/voltage_channels.h"

namespace gridse::estimation {
namespace {

// Direct evidence of a wrong switch state counts as this many contradicted rows, which are a cluster.
constexpr int kSwitchContradictionCount = 4;
// No sensor's fault explains a contradicted drop. Its cause is about as rare as two of those.
constexpr Index kDropContradictionCount = 2;
// Far above a cluster, and the sum of two fits into BorderEvidence::contradiction_count.
constexpr Index kMaxSideContradictionCount = 100;
// In pu. A smaller linearization error of a magnitude makes no zone suspect.
constexpr double kNonlinearMagnitudeError = 0.0025;

double compute_trace(const Matrix2& matrix) { return sum_entries(matrix.get_diagonal()); }

void record_error(const Problem& problem, const Row& row, const Prediction& prediction, Verdict& verdict) {
  const auto [error, covariance] = add_row_error(problem, row, prediction);
  // A tap moves only the first component, so the second is a condition.
  const double slope = row.kind == RowKind::kDrop ? covariance(0, 1) / covariance(1, 1) : 0;
  verdict.error = {static_cast<float>(error[0] - (slope * error[1])), static_cast<float>(error[1])};
  verdict.error_variance =
      static_cast<float>(row.is_flow() ? compute_trace(covariance) / 2 : covariance(0, 0) - (slope * covariance(0, 1)));
}

// `own_weight` is the inverse covariance of the prediction's error, with the row's present variance.
void score_tolerances(const Problem& problem, const Row& row, const Prediction& prediction, const Matrix2& own_weight,
                      Vector2 multiplier, Verdict& verdict) {
  const auto terms = problem.get_terms(row);
  // A prior that has widened shows nothing of its tolerance with its own.
  const bool is_widened = row.has_soft_prior && !row.is_observation() && row.total_variance[0] > row.variance[0];
  const Matrix2 error_weight = is_widened ? prediction.covariance.add_diagonal(row.variance).invert() : own_weight;
  const Vector2 weighted_error = is_widened ? error_weight * prediction.error : multiplier;
  // A row that contradicts the model counts like one that barely fits.
  const double share = std::min(kSuspectChiSquare / std::abs(sum_entries(weighted_error * prediction.error)), 1.0);
  for (std::size_t index = 0; index < verdict.scores.size(); ++index) {
    if (row.error_sizes[index] == 0) continue;
    const Matrix2 shape = get_error_shape(row, index, terms, problem.values);
    const Matrix2 product = error_weight * shape;
    verdict.scores[index] = {static_cast<float>(share * shape.compute_quadratic_form(weighted_error)),
                             static_cast<float>(compute_trace(product)),
                             static_cast<float>(compute_trace(product * product))};
  }
  if (row.error_classes[1] == grid::Tolerance::kResistance && row.kind == RowKind::kDrop &&
      sum_entries(multiplier * prediction.error) < kSuspectChiSquare) {
    const Vector2 derivative = get_resistive_drop(row, terms, problem.values);
    const auto information = static_cast<float>(std::abs(error_weight.compute_quadratic_form(derivative)));
    verdict.scores[1] = {static_cast<float>(sum_entries(derivative * multiplier)), std::sqrt(information), information};
  }
}

// `verdict` has its initial state.
void judge_row(const Problem& problem, const Row& row, const RowStatistics& statistics, Verdict& __restrict verdict) {
  // A missing observation and the drop of a terminal have nothing to report.
  if (row.kind == RowKind::kDrop ? row.capacity == 0 : row.is_weightless() && !row.is_rejected()) return;
  const Vector2 estimate = row.get_target() - statistics.residual;
  const Matrix2 covariance = problem.compute_covariance(row);
  const Matrix2 weight = row.kind == RowKind::kDrop ? covariance.invert() : problem.compute_weight(row);
  const Vector2 multiplier = weight * statistics.residual;
  const Matrix2 leverage = statistics.covariance * weight;
  const Prediction prediction = remove_leverage(statistics, leverage);
  const Matrix2 remainder = Matrix2::create_identity() - leverage;
  const double chi_square = sum_entries(multiplier * prediction.error);
  verdict.estimate = {estimate[0], estimate[1]};
  verdict.is_used = (row.is_delivered(0) || row.is_delivered(1)) && !row.is_weightless() && !row.is_rejected();
  verdict.is_rejected = row.is_rejected();
  verdict.is_checked = row.is_checked;
  if (row.kind == RowKind::kDrop && !problem.tie_sigmas.empty())
    verdict.tie_sigma = static_cast<float>(problem.tie_sigmas[problem.get_terms(row).back().variable]);
  // A disputed flow has its own side's value as the fallback. The other side may be nearer to the reading.
  const auto get_distance = [&](Vector2 value) {
    return sum_entries((value - estimate) * (value - estimate) / row.variance);
  };
  verdict.is_overruled = row.is_flow() && get_distance(row.value) + kSuspectChiSquare < get_distance(row.fallback);
  verdict.cost = static_cast<float>(sum_entries(multiplier * statistics.residual));
  verdict.redundancy =
      static_cast<float>(sum_entries(weight.get_diagonal() > 0 ? remainder.get_diagonal() : Vector2{}));
  verdict.remaining_chi_square = static_cast<float>(chi_square);
  verdict.fault_probability = static_cast<float>(row.fault_probability);
  verdict.residual = {static_cast<float>(statistics.residual[0]), static_cast<float>(statistics.residual[1])};
  verdict.covariance = {static_cast<float>(covariance(0, 0)), static_cast<float>(covariance(0, 1)),
                        static_cast<float>(covariance(1, 1))};
  if (verdict.is_rejected) verdict.chi_square = static_cast<float>(compute_chi_square(row, prediction));
  const bool is_complete = row.is_delivered(0) && (row.is_delivered(1) || row.kind == RowKind::kVoltage);
  if (!row.is_balance() && row.prior_odds > 0 && !row.is_weightless() && is_complete)
    record_error(problem, row, prediction, verdict);
  if (verdict.is_used && (row.error_sizes[0] != 0 || row.error_sizes[1] != 0))
    score_tolerances(problem, row, prediction, weight * remainder, multiplier, verdict);
}

// For a level that has a prior. A higher one did not know of that when it rejected a row that keeps its weight.
void withdraw_late_rejections(const Problem& problem, std::span<Verdict> verdicts) {
  for (const Row& row : problem.select_rows(RowKind::kInjection)) {
    Verdict& verdict = verdicts[&row - problem.rows.data()];
    if (row.kind != RowKind::kInjection || !verdict.is_rejected || verdict.fault_probability >= 0.5) continue;
    verdict.is_rejected = false;
    verdict.is_used = true;
  }
}

// Flows that a coordinator added may outweigh an injection that its zone could not check. It has then lost its
// influence, and is reported as rejected. Its neighbors may seem faulty for the same reason, so only the most likely
// one is.
void reject_overruled_injection(const Problem& problem, const Posterior& posterior, std::span<Verdict> verdicts) {
  const auto predict = [&](std::size_t index) {
    return predict_row(posterior.rows[index], problem.compute_weight(problem.rows[index]));
  };
  std::pair<double, Index> best{1, kNoIndex};
  for (const Row& row : problem.select_rows(RowKind::kInjection)) {
    if (row.kind != RowKind::kInjection) continue;
    const Index index = &row - problem.rows.data();
    // Beside a prior, a reading that seems redundant may still decide a status.
    if (row.is_rejected() || !row.is_delivered(0) || !row.is_delivered(1))
      return withdraw_late_rejections(problem, verdicts);
    if (row.is_deferred || row.is_checked || row.prior_odds == 0) continue;
    if (verdicts[index].is_used && verdicts[index].redundancy > 1)
      best = std::max(best, {compute_fault_odds(problem, row, predict(index)), index});
  }
  if (best.second == kNoIndex) return;
  Verdict& verdict = verdicts[best.second];
  verdict.is_rejected = true;
  verdict.is_used = false;
  verdict.chi_square = static_cast<float>(compute_chi_square(problem.rows[best.second], predict(best.second)));
}

// Whether the other side has confirmed the reading of a disputed flow, or cannot confirm a large error. That is so for
// the two heads that a wrong tie joins on one busbar.
bool is_overruled(const Row& row, const Verdict& verdict) {
  if (!verdict.is_rejected) return true;
  if (verdict.chi_square > square(kVisibleSigmaCount)) return false;
  return sum_entries(row.suspected_error_squares) > square(kVisibleSigmaCount * kVisibleFlow * row.capacity);
}

// `deferred_verdicts` are those of the higher levels.
void judge_rows(const Problem& problem, const Posterior& posterior, std::span<const Verdict> deferred_verdicts,
                LevelSolution& solution) {
  solution.verdicts.resize(problem.rows.size());
  run_vectorized<4>([&]<std::size_t>() {
    auto deferred = deferred_verdicts.begin();
    Verdict* const verdicts = solution.verdicts.data();
    for (const Row& row : problem.rows) {
      const std::size_t index = &row - problem.rows.data();
      Verdict& verdict = verdicts[index];
      if (index % 2 == 0) prefetch_queue.request_lines();
      if (row.is_deferred) {
        verdict = *deferred++;
        verdict.is_overruled |= row.is_disputed && is_overruled(row, verdict);
      } else if (row.kind == RowKind::kDrop) {
        // As a separate call, it is compiled without the cases of the other kinds.
        judge_row(problem, row, posterior.rows[index], verdict);
      } else {
        judge_row(problem, row, posterior.rows[index], verdict);
        if (row.load_factor == kNoIndex) continue;
        const Complex shift = Complex(row.base_power) * solution.variables[row.load_factor].value;
        verdict.estimate = {verdict.estimate[0] + shift.real(), verdict.estimate[1] + shift.imag()};
      }
    }
  });
}

// The next level judges a deferred row. But above a group that level cannot tell the row's feeder, so the group does.
bool is_counted_row(const Problem& problem, Index index) {
  return index != kNoIndex && (problem.is_above_feeders || !problem.rows[index].is_deferred);
}

// Only flows at one bus count together.
bool has_open_parallel_branch(const Problem& problem, const Child& child, std::span<const Verdict> verdicts) {
  boost::container::small_flat_map<Index, OpenLoopEvidence, 16> evidence_by_voltage;
  return std::ranges::any_of(child.rows, [&](Index index) {
    if (!is_counted_row(problem, index) || !problem.rows[index].is_flow()) return false;
    OpenLoopEvidence& evidence = evidence_by_voltage[problem.get_terms(problem.rows[index])[0].variable];
    evidence.add_flow(problem.rows[index], verdicts[index]);
    return evidence.is_significant();
  });
}

// A child defers the most doubtful of its readings, so one that it has rejected stands for all that were good.
std::size_t count_tested_rows(const BorderFactor& factor) {
  double count = 0;
  for (const Row& row : factor.rows) {
    if (row.is_observation() && row.prior_odds > 0) count += row.is_rejected() ? 1 / std::min(row.prior_odds, 1.0) : 1;
  }
  return static_cast<std::size_t>(count);
}

// is_border_cluster assumes a few readings. With three phases there are so many that several are usually faulty.
Index discount_usual_faults(const Problem& problem, std::size_t count, std::size_t reading_count) {
  if (problem.variables.empty() || problem.variables[0].conductor == 0) return count;
  const double expected_count =
      problem.settings.tolerances[grid::Tolerance::kSensorFault] * static_cast<double>(reading_count);
  std::size_t usual_count = 0;
  for (double odds = expected_count; odds > kNegligibleFaultOdds && usual_count < count;)
    odds *= expected_count / static_cast<double>(++usual_count + 1);
  return count - usual_count;
}

bool has_variable(const Problem& problem, const Row& row, Index variable) {
  return std::ranges::count(problem.get_terms(row), variable, &Term::variable) > 0;
}

// A cluster may have rows on both sides of a tie between two groups. So each passes on what it has found in the feeder
// at its end, except for the tie's own rows.
void add_tie_contradictions(const Problem& problem, std::span<const Index> border, BorderFactor& factor) {
  for (const Child& child : problem.children) {
    if (child.factor->has_many_feeders) continue;
    boost::container::small_vector<Index, 8> rows;
    std::ranges::copy_if(child.rows, std::back_inserter(rows), [&](Index index) {
      if (index == kNoIndex) return false;
      const Row& row = problem.rows[index];
      return row.is_observation() && !row.is_balance() && row.is_rejected() &&
             !(row.is_stacked && row.kind == RowKind::kVoltage);
    });
    if (rows.empty() && child.factor->contradiction_count == 0) continue;
    for (const Index variable : child.variables) {
      const auto position = std::ranges::find(border, variable) - border.begin();
      if (position == std::ssize(border) || problem.variables[variable].kind != VariableKind::kBranchCurrent) continue;
      const std::size_t row_count = std::ranges::count_if(rows, [&](Index index) {
        return !problem.rows[index].is_deferred || !has_variable(problem, problem.rows[index], variable);
      });
      factor.variables[position].evidence.contradiction_count +=
          std::min(child.factor->contradiction_count +
                       discount_usual_faults(problem, row_count, count_tested_rows(*child.factor)),
                   kMaxSideContradictionCount);
    }
  }
}

// The level that eliminates a tie adds the counts of add_tie_contradictions. Each group then takes out its own, which
// count_contradictions replaces with that of the final verdicts.
void apply_tie_contradictions(const Problem& problem, std::span<const Index> border, const BorderFactor& factor,
                              std::span<VariableSolution> variables) {
  for (std::size_t index = 0; index < variables.size(); ++index)
    variables[index].contradiction_count += problem.variables[index].evidence.contradiction_count;
  for (std::size_t position = 0; const Index variable : border)
    variables[variable].contradiction_count -= factor.variables[position++].evidence.contradiction_count;
}

// Power that a wrong tie moves reappears at other heads of its feeder's busbar. Returns the contradicted flows among
// `rows` at that busbar, less the one of that feeder, which its group counts.
Index count_further_heads(const Problem& problem, const Child& child, std::span<const Index> rows,
                          const Variable& tie) {
  const auto& sides = child.factor->tie_sides;
  const auto side = std::ranges::find(sides, tie.id, &TieSide::branch_id);
  if (rows.size() < 2 || tie.kind != VariableKind::kBranchCurrent || side == sides.end()) return 0;
  const Index count = std::ranges::count_if(rows, [&](Index index) {
    const Row& row = problem.rows[index];
    const Variable& bus = problem.variables[problem.get_terms(row)[0].variable];
    return row.is_flow() && !row.is_deferred && bus.id == side->head_id && bus.phase == tie.phase;
  });
  return std::max<Index>(count, 1) - 1;
}

void count_contradictions(const Problem& problem, std::span<const Index> border, LevelSolution& solution) {
  const auto is_contradicted = [&](Index index) {
    if (!is_counted_row(problem, index) || problem.rows[index].is_balance()) return false;
    const Verdict& verdict = solution.verdicts[index];
    // As in the count of a zone's factor.
    if (problem.rows[index].is_stacked && problem.rows[index].kind == RowKind::kVoltage) return false;
    return problem.rows[index].is_observation() ? verdict.is_rejected
                                                : verdict.remaining_chi_square > kSuspectChiSquare;
  };
  for (const Child& child : problem.children) {
    boost::container::small_vector<Index, 8> rows;
    std::ranges::copy_if(child.rows, std::back_inserter(rows), is_contradicted);
    const auto count_rows_at = [&](Index variable, bool is_deferred) {
      return std::ranges::count_if(rows, [&](Index index) {
        const Row& row = problem.rows[index];
        return row.is_deferred == is_deferred && has_variable(problem, row, variable);
      });
    };
    // Its rows are the most doubtful of many feeders, and far apart. So each counts only at its own branch.
    if (child.factor->has_many_feeders) {
      for (const Index variable : child.variables)
        solution.variables[variable].contradiction_count +=
            count_rows_at(variable, false) +
            count_further_heads(problem, child, {rows.data(), rows.size()}, problem.variables[variable]);
      continue;
    }
    const std::size_t tested_count = count_tested_rows(*child.factor);
    const Index switch_count =
        has_open_parallel_branch(problem, child, solution.verdicts) ? kSwitchContradictionCount : 0;
    for (const Index variable : child.variables) {
      Index& count = solution.variables[variable].contradiction_count;
      count += child.factor->contradiction_count;
      // On the border of a feeder, the next level has already counted this level's rows from its factor.
      if ((rows.empty() && switch_count == 0) ||
          (!problem.is_above_feeders && std::ranges::count(border, variable) > 0))
        continue;
      count += switch_count + discount_usual_faults(problem, rows.size() - count_rows_at(variable, true), tested_count);
    }
  }
}

// The drop across a disputed flow is that of the side that disputes it. If that side is overruled, the other one has a
// wrong voltage level, unless it measures its own.
void count_lost_disputes(const Problem& problem, LevelSolution& solution) {
  for (Index index = 0; index < problem.rows.size() && !problem.children.empty(); ++index) {
    if (problem.rows[index].is_deferred || !solution.verdicts[index].is_overruled) continue;
    const Index current = problem.get_terms(problem.rows[index]).back().variable;
    for (const Child& child : problem.children) {
      const auto position = std::ranges::find(child.variables, current) - child.variables.begin();
      if (position == std::ssize(child.variables) || std::ranges::count(child.rows, index) > 0) continue;
      if (!child.factor->fragments[child.factor->variables[position].fragment].has_voltage_reading)
        solution.variables[current].contradiction_count += kSwitchContradictionCount;
    }
  }
}

// Whether the linearization of a voltage does not hold, in a way that no residual shows.
bool is_nonlinear_voltage(const Problem& problem, const Posterior& posterior, Index index,
                          const VariableSolution& voltage, bool is_isolated_zone) {
  const Complex unit = normalize(problem.values[index]);
  const double visible_error = kVisibleSigmaCount * voltage.magnitude_sigma;
  // No coordinator checks such a zone. If its sweeps oscillate between two sources, the last step is still large.
  const Complex step = to_complex(posterior.steps[index]) * std::conj(unit);
  if (is_isolated_zone && std::abs(step.imag()) > kLargeRotation && std::abs(step.real()) > visible_error) return true;
  // Plain least squares has no prior that keeps a flow near the ratings. If the readings barely determine an angle, its
  // error has a second-order effect on the magnitudes, and the cost can have several minima.
  if (!problem.settings.is_plain || voltage.null_entries != std::array<Residue, 2>{}) return false;
  const double angle_variance = posterior.covariances[index].compute_quadratic_form(to_vector(unit * Complex(0, 1)));
  return square(kVisibleSigmaCount) * angle_variance / 2 > std::max(kNonlinearMagnitudeError, visible_error);
}

// If the sweeps have not converged, the last step still rotates voltages. That adds a second-order error to their
// magnitudes, which neither the linear residuals nor the children see: to those it is a common factor.
void mark_nonlinear_steps(const Problem& problem, const Partition& partition, const Posterior& posterior,
                          std::span<const std::pair<double, Complex>> scales, std::span<VariableSolution> variables) {
  const auto has_nonlinear_step = [&](const Term& term) {
    const Complex voltage = problem.values[term.variable];
    const Complex result = (voltage + to_complex(posterior.steps[term.variable])) * std::conj(normalize(voltage));
    const double variance = posterior.covariances[term.variable].compute_quadratic_form(to_vector(normalize(voltage)));
    // Without phasors, the angles between the phases of a long feeder are uncertain enough for one standard deviation.
    const double limit = problem.variables[term.variable].conductor > 0 ? 4 * variance : variance;
    return square(compute_magnitude(result) - result.real()) > std::max(square(kNonlinearMagnitudeError), limit);
  };
  // In a group or an area, that error shifts the voltage level of the whole fragment.
  const bool shifts_level = problem.is_above_feeders && !problem.is_root;
  boost::container::small_vector<bool, 4> is_nonlinear;
  // The scale of a fragment that measures its level is a pure rotation, apart from that error of the higher levels.
  for (const auto& [origin_scale, scale] : scales) {
    is_nonlinear.push_back(shifts_level && problem.fragments[is_nonlinear.size()].has_level &&
                           std::abs(compute_magnitude(scale) - 1) > kNonlinearMagnitudeError);
  }
  for (const Index index : problem.children.empty() ? std::span<const Index>() : partition.trunk_rows) {
    const Row& row = problem.rows[index];
    if (row.kind != RowKind::kDrop || row.is_neutral ||
        std::ranges::none_of(problem.get_terms(row).first(2), has_nonlinear_step))
      continue;
    variables[problem.get_terms(row)[2].variable].contradiction_count += kSwitchContradictionCount;
    is_nonlinear[problem.get_fragment(row)] |= shifts_level || problem.settings.is_plain;
  }
  const bool is_isolated_zone = problem.children.empty() && !problem.has_row(RowKind::kBoundary);
  for (Index index = 0; index < variables.size() && (is_isolated_zone || problem.settings.is_plain); ++index) {
    const Variable& variable = problem.variables[index];
    if (variable.is_voltage() && variable.kind != VariableKind::kNeutralVoltage &&
        std::ranges::count(partition.border, index) == 0)
      is_nonlinear[variable.fragment] |=
          is_nonlinear_voltage(problem, posterior, index, variables[index], is_isolated_zone);
  }
  if (std::ranges::count(is_nonlinear, true) == 0) return;
  for (std::size_t index = 0; index < variables.size(); ++index)
    variables[index].fragment.is_nonlinear |= is_nonlinear[problem.variables[index].fragment];
}

// The neighbors of a child with a cluster of contradictions at one border may rest on its wrong values at another.
// A child with many feeders marks the ones concerned on the way down.
void mark_contradicted_children(const Problem& problem, std::span<VariableSolution> variables) {
  const double fault_probability = problem.settings.tolerances[grid::Tolerance::kSensorFault];
  for (const Child& child : problem.children) {
    if (child.factor->has_many_feeders || std::ranges::none_of(child.variables, [&](Index index) {
          return problem.variables[index].kind == VariableKind::kBranchCurrent &&
                 is_border_cluster(variables[index].contradiction_count, fault_probability);
        }))
      continue;
    for (const Index index : child.variables) variables[index].evidence.has_contradicted_side = true;
  }
}

// Inverts the second map of level/frame_alignment.h: takes each phase's rotation out of the steps, and returns it by
// variable. The result is empty for a balanced level.
std::vector<Complex> extract_phase_rotors(const Problem& problem, const BorderFactor& factor,
                                          const LinearSolution& columns,
                                          std::span<const std::pair<double, Complex>> scales, Posterior& posterior) {
  if (factor.column_count == 0 || factor.variables[0].conductor == 0) return {};
  boost::container::small_flat_map<std::pair<Index, std::uint8_t>, std::pair<double, Complex>, 4> rotations;
  std::vector<Complex> rotors;
  rotors.reserve(problem.variables.size());
  for (const Variable& variable : problem.variables) {
    const auto [entry, is_new] = rotations.try_emplace({variable.fragment, variable.phase}, 0.0, 1.0);
    auto& [angle, rotor] = entry->second;
    if (const Index anchor = is_new ? find_phase_anchor(factor, variable) : kNoIndex; anchor != kNoIndex) {
      angle = (get_step(columns.steps, anchor) / factor.values[anchor]).imag();
      rotor = create_rotor(angle / scales[variable.fragment].first);
    }
    posterior.steps[rotors.size()] -= to_vector(Complex(0, angle) * problem.values[rotors.size()]);
    rotors.push_back(rotor);
  }
  return rotors;
}

void turn_variables(std::span<const Complex> rotors, std::span<VariableSolution> variables) {
  for (std::size_t index = 0; index < rotors.size(); ++index) variables[index].value *= rotors[index];
}

// Records the verdicts on the voltage readings that this level eliminates, and covers their faults.
Problem add_voltage_evidence(Problem problem) {
  const Row* counted_row = nullptr;
  for (Row& row : problem.select_rows(RowKind::kVoltage)) {
    if (row.kind != RowKind::kVoltage || row.is_deferred || !row.is_delivered(0)) continue;
    BorderEvidence& evidence = problem.variables[problem.get_terms(row)[0].variable].evidence;
    if (!row.is_rejected()) {
      evidence.has_confirmed_voltage |= can_confirm_voltage(row);
      const bool may_be_faulty = problem.settings.covers_voltage_faults && row.prior_odds >= kRarestFault;
      if (row.is_weightless()) continue;
      if (counted_row == nullptr || !is_next_channel(problem, *counted_row, row))
        problem.fragments[problem.get_fragment(row)].add_voltage_readings(may_be_faulty ? 1 : 2);
      counted_row = &row;
    } else if (is_possible_voltage(row.value[0])) {
      evidence.rejected_voltage = std::max(evidence.rejected_voltage, static_cast<float>(row.value[0]));
    }
  }
  for (Row& row : problem.select_rows(RowKind::kVoltage)) {
    if (row.kind == RowKind::kVoltage && !row.is_deferred && row.is_delivered(0) && !row.is_rejected() &&
        problem.settings.covers_voltage_faults) {
      const bool is_only_reading = problem.fragments[problem.get_fragment(row)].voltage_reading_count == 1;
      widen_voltage(row, compute_covering_variance(row, row.prediction_error, row.predicted_variance, is_only_reading));
    }
  }
  return problem;
}

}  // namespace

Correction LevelSolution::take_correction(const Problem& problem, std::size_t child) {
  Correction correction{.columns = std::move(child_columns[child]), .loaded_open_branch_ids = loaded_open_branch_ids};
  correction.variables.reserve(problem.children[child].variables.size());
  correction.verdicts.reserve(problem.children[child].rows.size());
  for (const Index variable : problem.children[child].variables) correction.variables.push_back(variables[variable]);
  for (const Index row : problem.children[child].rows)
    correction.verdicts.push_back(row == kNoIndex ? Verdict() : verdicts[row]);
  return correction;
}

Level::Level(Problem problem, std::shared_ptr<const Partition> partition)
    : problem_(add_voltage_evidence(std::move(problem))),
      observability_(problem_, *partition),
      factor_(extract_border(problem_, partition->border)) {
  factor_.has_many_feeders = problem_.is_above_feeders;
  if (problem_.is_above_feeders) add_tie_contradictions(problem_, partition->border, factor_);
  factor_.column_count = partition->get_columns().size();
  factor_.generic_matrix = observability_.get_border_rows(*partition);
  system_.eliminate(problem_, std::move(partition));
  factor_.matrix = system_.get_border_rows();
  if (problem_.is_above_feeders) return;
  std::size_t reading_count = 0;
  std::size_t rejected_count = 0;
  const RowKind first_kind = problem_.children.empty() ? RowKind::kPower : RowKind::kVoltage;
  for (const Row& row : problem_.select_rows(first_kind, RowKind::kCurrentMagnitude)) {
    if (row.is_deferred || row.is_stacked || row.kind < first_kind || !row.is_observation()) continue;
    ++reading_count;
    rejected_count += row.is_rejected() ? 1 : 0;
  }
  factor_.contradiction_count = (kDropContradictionCount * problem_.contradicted_drop_count) +
                                discount_usual_faults(problem_, rejected_count, reading_count);
}

void Level::prefetch_data(Prefetch mode) const {
  prefetch_arrays(mode, factor_.variables, factor_.values, factor_.matrix);
  system_.prefetch_data(mode);
  prefetch_arrays(mode, problem_.rows, problem_.values, *problem_.terms, problem_.variables);
  observability_.prefetch_data(mode);
}

LevelSolution Level::solve(const Correction& correction) const {
  thread_local Posterior storage;
  Posterior& posterior = storage;
  const Partition& partition = system_.get_partition();
  system_.solve(problem_, correction.columns, Detail::kAll, posterior);

  // The inverse of the map of level/frame_alignment.h.
  boost::container::small_vector<std::pair<double, Complex>, 4> scales;
  for (const Index anchor : find_anchors(std::span(factor_.variables).first(factor_.column_count), factor_.fragments)) {
    const bool has_level = factor_.fragments[scales.size()].has_level;
    auto& [origin_scale, scale] = scales.emplace_back(1, 1);
    if (anchor == kNoIndex) continue;
    const Complex step = get_step(correction.columns.steps, anchor);
    if (!has_level) origin_scale += compute_level_step(factor_, anchor, correction.columns.steps);
    // The step of a phase has its rotation in polar form.
    const double angle = factor_.variables[anchor].phase > 0 ? (step / factor_.values[anchor]).imag() : 0;
    scale = correction.variables[anchor].value / ((Complex(origin_scale, -angle) * factor_.values[anchor]) + step) *
            create_rotor(-angle / origin_scale);
  }
  const std::vector<Complex> rotors =
      extract_phase_rotors(problem_, factor_, correction.columns, {scales.data(), scales.size()}, posterior);
  std::vector<Fragment> fragments = problem_.fragments;
  for (std::size_t position = 0; const Variable& variable : factor_.variables)
    fragments[variable.fragment] = correction.variables[position++].fragment;

  LevelSolution solution{
      .child_columns = std::move(posterior.children),
      .loaded_open_branch_ids = problem_.is_root ? problem_.loaded_open_branch_ids : correction.loaded_open_branch_ids};
  solution.variables.resize(problem_.variables.size());
  const auto solve_variable = [&](Index index) {
    const Variable& variable = problem_.variables[index];
    const auto [origin_scale, scale] =
        variable.kind == VariableKind::kLoadFactor ? std::pair<double, Complex>(1, 1) : scales[variable.fragment];
    const Complex value = (origin_scale * problem_.values[index]) + to_complex(posterior.steps[index]);
    const double squared_magnitude = compute_squared_magnitude(value);
    const Matrix2& covariance = posterior.covariances[index];
    const double variance = squared_magnitude > 0
                                ? covariance.compute_quadratic_form(to_vector(value)) / squared_magnitude
                                : compute_trace(covariance);
    VariableSolution& target = solution.variables[index];
    target.value = scale * value;
    target.magnitude_sigma =
        std::sqrt((std::abs(variance) * compute_squared_magnitude(scale)) + square(variable.systematic_sigma));
    target.fragment = fragments[variable.fragment];
    if (target.fragment.voltage_reading_count == 1 && variable.is_voltage())
      target.magnitude_sigma = cover_hidden_sag(target.magnitude_sigma);
    target.has_live_owner = variable.has_live_owner;
    target.evidence = variable.evidence;
  };
  run_vectorized<4>([&]<std::size_t>() {
    std::ranges::for_each(partition.trunk_variables, solve_variable);
    for (const LateralConductor& conductor : partition.laterals.get_inner_conductors()) {
      solve_variable(conductor.voltage);
      solve_variable(conductor.current);
    }
  });
  turn_variables(rotors, solution.variables);
  for (std::size_t position = 0; const Index variable : partition.border)
    solution.variables[variable] = correction.variables[position++];
  observability_.extend_null_vector(problem_, partition, solution.variables);

  judge_rows(problem_, posterior, correction.verdicts, solution);
  if (problem_.is_above_feeders) apply_tie_contradictions(problem_, partition.border, factor_, solution.variables);
  count_contradictions(problem_, partition.border, solution);
  count_lost_disputes(problem_, solution);
  mark_nonlinear_steps(problem_, partition, posterior, {scales.data(), scales.size()}, solution.variables);
  mark_contradicted_children(problem_, solution.variables);
  reject_overruled_injection(problem_, posterior, solution.verdicts);
  return solution;
}

Level reduce_problem(Problem problem, PartitionCache& cache, std::size_t flow_limit) {
  defer_rows(problem, cache, flow_limit);
  auto partition = cache.get_partition(problem, Scope::kFactor);
  return {std::move(problem), std::move(partition)};
}

}  // namespace gridse::estimation
