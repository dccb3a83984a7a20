#include "estimation/level/linear_system.h"

#include "estimation/error_model/constants.h"
#include "estimation/level/frame_alignment.h"
#include "estimation/linear/covariance.h"
#include "estimation/linear/row_covariance.h"

namespace gridse::estimation {
namespace {

// Less information than this fraction of a matrix's largest entry is rounding error.
constexpr double kNegligibleInformation = 1e-13;
// Of a root's angle, in rad. Without a phasor it only selects the frame.
constexpr double kFreeAngleSigma = 3;
constexpr double kFixedAngleSigma = 1e-6;
// Of the step of the angle of a root's other phases.
constexpr double kPhaseAngleSigma = 0.005;

void append_prior_row(Vector2 coefficients, double right_side, MatrixList<double>& blocks) {
  std::ranges::copy(std::array{coefficients[0], coefficients[1], right_side}, blocks.append_zero_rows(1).data);
}

// Appends the nonzero rows of a pivoted Cholesky factor.
void append_information(Matrix2 information, Vector2 gradient, MatrixList<double>& blocks) {
  const int first = information(0, 0) >= information(1, 1) ? 0 : 1;
  const double limit = kNegligibleInformation * (1 + information(first, first));
  for (const int pivot : {first, 1 - first}) {
    if (!(information(pivot, pivot) > limit)) return;
    const double scale = 1 / std::sqrt(information(pivot, pivot));
    const Vector2 row = Vector2{information(0, pivot), information(1, pivot)} * scale;
    append_prior_row(row, gradient[pivot] * scale, blocks);
    gradient -= row * (gradient[pivot] * scale);
    information = information - Matrix2::create_outer_product(row, row);
  }
}

// Returns the inverse of the lower Cholesky factor of `covariance`.
Matrix2 compute_whitening(const Matrix2& covariance) {
  const double share = covariance(1, 0) / covariance(0, 0);
  const double second =
      1 / std::sqrt(std::max(covariance(1, 1) - (share * covariance(1, 0)), kNegligibleInformation * covariance(1, 1)));
  return {Matrix2::Entries{1 / std::sqrt(covariance(0, 0)), -share * second, 0, second}};
}

// Returns the standard deviation of the prior on the step of a conductor's voltage, or 0. A neutral may float.
double get_conductor_sigma(const Problem& problem, const Partition& partition, Index variable) {
  if (problem.variables[variable].kind == VariableKind::kNeutralVoltage) return kNonlinearStep;
  return std::ranges::binary_search(partition.boundary_conductors, variable) ? kVoltageLevelSigma : 0;
}

void append_priors(const Problem& problem, const Partition& partition, std::span<const NodeState> junctions,
                   MatrixList<double>& blocks) {
  thread_local std::vector<const NodeState*> laterals;
  laterals.assign(partition.trunk_variables.size(), nullptr);
  for (const NodeState* state = junctions.data(); const Index row : partition.get_junction_rows()) {
    laterals[partition.trunk_indices[problem.get_terms(problem.rows[row])[0].variable]] = state++;
  }
  for (auto state = laterals.begin(); const Index variable : partition.trunk_variables) {
    blocks.append_matrix(0, kUnknownsPerVariable + 1);
    if (const NodeState* const sums = *state++) append_information(sums->matrix.top_left, sums->vector.top, blocks);
    if (const double sigma = problem.tie_sigmas.empty() ? 0 : problem.tie_sigmas[variable]; sigma > 0) {
      append_prior_row(Vector2{1, 0} / sigma, -problem.values[variable].real() / sigma, blocks);
      append_prior_row(Vector2{0, 1} / sigma, -problem.values[variable].imag() / sigma, blocks);
    }
    if (const double sigma = get_conductor_sigma(problem, partition, variable); sigma > 0) {
      append_prior_row(Vector2{1, 0} / sigma, 0, blocks);
      append_prior_row(Vector2{0, 1} / sigma, 0, blocks);
    }
    const Index fragment = problem.variables[variable].fragment;
    // Magnitudes hardly show the angles between the phases, so their noise would move them far from the start.
    if (!problem.is_root && !problem.fragments[fragment].has_phasor &&
        std::ranges::binary_search(partition.root_conductors, variable))
      append_prior_row(to_vector(normalize(problem.values[variable]) * Complex(0, 1)) / kPhaseAngleSigma, 0, blocks);
    if (partition.roots.empty() || partition.roots[fragment] != variable) continue;
    const Complex unit = normalize(problem.values[variable]);
    append_prior_row(to_vector(unit) / problem.level_sigmas[fragment], 0, blocks);
    append_prior_row(
        to_vector(unit * Complex(0, 1)) / (problem.fragments[fragment].has_phasor ? kFreeAngleSigma : kFixedAngleSigma),
        0, blocks);
  }
}

// A coordinator with wide fronts tests few of its rows. Returns those, if computing only their covariances is faster.
std::optional<RowCovariances> select_tested_rows(const Problem& problem, const Partition& partition) {
  if (problem.children.empty() || partition.junction_count > 0) return std::nullopt;
  std::vector<bool> is_tested(partition.tree->pattern.block_variables.size());
  for (std::size_t block = partition.trunk_variables.size(); const Index row : partition.trunk_rows)
    is_tested[block++] = problem.rows[row].prior_odds > 0 || problem.rows[row].has_soft_prior;
  RowCovariances rows(*partition.tree, is_tested);
  // Below the root, the last sweep needs all covariances anyway.
  if (rows.compute_relative_cost() > (problem.is_root ? 1 : 0.25)) return std::nullopt;
  return rows;
}

}  // namespace

void LinearSystem::append_row(const Problem& problem, const Row& row, const NodeState* laterals,
                              MatrixList<double>& blocks) {
  const auto terms = problem.get_all_terms(row);
  Linearization linearization = problem.linearize(row);
  Matrix2 whitening{};
  if (row.is_observation()) {
    const Vector2 weights = problem.compute_weight(row).get_diagonal();
    whitening = Matrix2::create_symmetric(std::sqrt(weights[0]), 0, std::sqrt(weights[1]));
  } else {
    Matrix2 covariance = problem.compute_covariance(row);
    if (laterals != nullptr) {
      linearization.by_voltage += linearization.by_sum * laterals->matrix.bottom_left;
      linearization.residual += linearization.by_sum * laterals->vector.bottom;
      covariance += -linearization.by_sum.transform_covariance(laterals->matrix.bottom_right);
      junction_weights_.push_back(covariance.invert());
    }
    whitening = compute_whitening(covariance);
  }
  const auto is_in_trunk = [&](const Term& term) { return partition_->is_in_trunk(term); };
  const bool has_factor = row.load_factor != kNoIndex;
  const std::size_t column_count =
      (kUnknownsPerVariable * (std::ranges::count_if(terms, is_in_trunk) + (has_factor ? 1 : 0))) + 1;
  const MatrixView<double> jacobian = jacobians_.append_matrix(2, column_count);
  const MatrixView<double> block =
      blocks.append_matrix(whitening(1, 1) > 0 ? 2 : static_cast<std::size_t>(whitening(0, 0) > 0), column_count);
  std::size_t column = 0;
  const auto write_column = [&](Vector2 entries) {
    const Vector2 weighted = whitening * entries;
    for (std::size_t component = 0; component < 2; ++component) {
      jacobian[component][column] = entries[component];
      if (component < block.row_count) block[component][column] = weighted[component];
    }
    ++column;
  };
  const auto write_derivative = [&](const Matrix2& derivative) {
    write_column(Vector2{derivative(0, 0), derivative(1, 0)});
    write_column(Vector2{derivative(0, 1), derivative(1, 1)});
  };
  for (std::size_t index = 0; index < terms.size(); ++index) {
    if (is_in_trunk(terms[index])) write_derivative(linearization.differentiate(terms, index));
  }
  if (has_factor) write_derivative(Matrix2::create_product(-to_vector(row.base_power)));
  write_column(linearization.residual);
}

void LinearSystem::eliminate(const Problem& problem, std::shared_ptr<const Partition> partition) {
  thread_local MatrixList<double> block_storage;
  MatrixList<double>& blocks = block_storage;
  partition_ = std::move(partition);
  const std::span<const Index> rows = partition_->trunk_rows;
  blocks.clear();
  jacobians_.clear();
  jacobians_.reserve(rows.size(), 14 * rows.size());
  junction_weights_.clear();
  junction_weights_.reserve(partition_->junction_count);
  const auto junctions = eliminate_laterals(problem, *partition_);
  run_vectorized<4>([&]<std::size_t>() {
    append_priors(problem, *partition_, junctions, blocks);
    const std::size_t first_junction = rows.size() - junctions.size();
    for (std::size_t index = 0; index < rows.size(); ++index) {
      append_row(problem, problem.rows[rows[index]],
                 index < first_junction ? nullptr : &junctions[index - first_junction], blocks);
    }
  });
  for (const Child& child : problem.children) {
    const MatrixView<const double> matrix = child.factor->get_matrix();
    FrameAlignment(child, problem.values).linearize_factor(blocks.append_matrix(matrix.row_count, matrix.column_count));
  }
  elimination_.eliminate_interior(*partition_->tree, blocks);
}

void LinearSystem::complete_row_covariances(Posterior& posterior) const {
  if (std::exchange(posterior.has_all_trunk_covariances, true)) return;
  const std::size_t first_block = partition_->trunk_variables.size();
  const Covariance covariance(elimination_, {}, jacobians_,
                              {first_block, first_block + partition_->trunk_rows.size(), 0, false});
  for (std::size_t index = 0; const Index row : partition_->trunk_rows)
    posterior.rows[row].covariance = covariance.get_row_covariance(index++);
  for (std::size_t index = 0; const Index variable : partition_->trunk_variables)
    posterior.covariances[variable] = covariance.get_variable_covariance(index++);
}

void LinearSystem::solve(const Problem& problem, const LinearSolution& columns, Detail detail,
                         Posterior& posterior) const {
  const Partition& partition = *partition_;
  const std::size_t first_block = partition.trunk_variables.size();
  const std::size_t first_child = first_block + partition.trunk_rows.size();
  const std::vector<double> steps = elimination_.substitute_back(columns.steps);
  const auto tested_rows = detail == Detail::kAll ? std::nullopt : select_tested_rows(problem, partition);
  posterior.has_all_trunk_covariances = !tested_rows;
  Covariance covariance =
      tested_rows ? Covariance(first_block, tested_rows->compute_covariances(elimination_, jacobians_, first_block))
                  : Covariance(elimination_, columns.covariance_root, jacobians_,
                               {first_block, first_child, partition.junction_count, detail == Detail::kAll});
  posterior.steps.resize(problem.variables.size());
  posterior.covariances.resize(problem.variables.size());
  posterior.rows.resize(problem.rows.size());
  UninitializedVector<NodeState> junctions(partition.junction_count);
  const std::size_t first_junction = partition.trunk_rows.size() - junctions.size();
  const auto solve_row = [&](std::size_t index) {
    const Row& row = problem.rows[partition.trunk_rows[index]];
    const auto terms = problem.get_all_terms(row);
    const MatrixView<const double> jacobian = jacobians_[index];
    const auto get_column = [&](std::size_t column) { return Vector2{jacobian[0][column], jacobian[1][column]}; };
    RowStatistics& statistics = posterior.rows[partition.trunk_rows[index]];
    statistics = {covariance.get_row_covariance(index), get_column(jacobian.column_count - 1)};
    std::size_t column = 0;
    const auto subtract_step = [&](Index variable) {
      const Vector2 step = posterior.steps[variable];
      statistics.residual -= (get_column(column) * step[0]) + (get_column(column + 1) * step[1]);
      column += kUnknownsPerVariable;
    };
    for (const Term& term : terms) {
      if (partition.is_in_trunk(term)) subtract_step(term.variable);
    }
    if (row.load_factor != kNoIndex) subtract_step(row.load_factor);
    if (index < first_junction) return;
    const Matrix2& weight = junction_weights_[index - first_junction];
    const Vector2 multiplier = weight * statistics.residual;
    const Matrix2 multiplier_covariance = weight - weight * statistics.covariance * weight;
    const Matrix2 own = problem.compute_covariance(row);
    statistics = {own - own * multiplier_covariance * own, own * multiplier};
    const Index voltage = terms[0].variable;
    const Matrix2 map = Matrix2::create_conjugate_product(to_vector(problem.values[voltage]));
    const Matrix2 cross = map * weight * covariance.get_cross_covariance(index - first_junction);
    junctions[index - first_junction] = {
        {posterior.covariances[voltage], cross.transpose(), cross, -map.transform_covariance(multiplier_covariance)},
        {posterior.steps[voltage], -(map * multiplier)}};
  };
  run_vectorized<4>([&]<std::size_t>() {
    for (std::size_t index = 0; index < first_block; ++index) {
      posterior.steps[partition.trunk_variables[index]] = to_vector(get_step(steps, index));
      posterior.covariances[partition.trunk_variables[index]] = covariance.get_variable_covariance(index);
    }
    for (std::size_t index = 0; index < partition.trunk_rows.size(); ++index) solve_row(index);
  });
  // Repeating the elimination costs less than keeping it in memory.
  if (detail == Detail::kAll) eliminate_laterals(problem, partition);
  solve_laterals(problem, partition, junctions, detail, posterior);

  posterior.children.clear();
  for (std::size_t index = 0; index < problem.children.size() && detail == Detail::kAll; ++index) {
    LinearSolution& solution = posterior.children.emplace_back();
    solution.covariance_root = covariance.take_factor_root(index);
    solution.steps.reserve(problem.children[index].factor->get_unknown_count());
    for (const Index variable : problem.children[index].get_columns()) {
      solution.steps.insert(solution.steps.end(), {posterior.steps[variable][0], posterior.steps[variable][1]});
    }
    FrameAlignment(problem.children[index], problem.values).transform_solution(solution);
  }
}

}  // namespace gridse::estimation
