#include "estimation/level/linear_system.h"

#include "estimation/error_model/constants.h"
#include "estimation/level/frame_alignment.h"
#include "estimation/level/junction.h"
#include "estimation/linear/covariance.h"
#include "estimation/linear/row_covariance.h"

namespace gridse::estimation {
namespace {

// Of a root's angle, in rad. Without a phasor it only selects the frame.
constexpr double kFreeAngleSigma = 3;
constexpr double kFixedAngleSigma = 1e-6;
// Of the step of the angle of each of Partition::root_conductors.
constexpr double kPhaseAngleSigma = 0.005;

void append_prior_row(Vector2 coefficients, double right_side, MatrixList<double>& blocks) {
  std::ranges::copy(std::array{coefficients[0], coefficients[1], right_side}, blocks.append_rows(1).data);
}

void append_priors(const Problem& problem, const Partition& partition, MatrixList<double>& blocks) {
  for (const Index variable : partition.trunk_variables) {
    blocks.append_matrix(0, kUnknownsPerVariable + 1);
    if (const double sigma = problem.tie_sigmas.empty() ? 0 : problem.tie_sigmas[variable]; sigma > 0) {
      append_prior_row(Vector2{1, 0} / sigma, -problem.values[variable].real() / sigma, blocks);
      append_prior_row(Vector2{0, 1} / sigma, -problem.values[variable].imag() / sigma, blocks);
    }
    if (const double sigma = partition.get_step_sigma(problem, variable); sigma > 0) {
      append_prior_row(Vector2{1, 0} / sigma, 0, blocks);
      append_prior_row(Vector2{0, 1} / sigma, 0, blocks);
    }
    const Index fragment = problem.variables[variable].fragment;
    // The priors of the boundaries resist a step, and would turn it into an unbalance if one phase were held more
    // firmly.
    const bool is_root_conductor = !problem.is_root && std::ranges::binary_search(partition.root_conductors, variable);
    if (!is_root_conductor && (partition.roots.empty() || partition.roots[fragment] != variable)) continue;
    const Complex unit = normalize(problem.values[variable]);
    append_prior_row(to_vector(unit) / problem.level_sigmas[fragment], 0, blocks);
    // Magnitudes hardly show the angles between the phases, so their noise would move them far from the start.
    const double angle_sigma = is_root_conductor ? kPhaseAngleSigma : kFixedAngleSigma;
    append_prior_row(
        to_vector(unit * Complex(0, 1)) / (problem.fragments[fragment].has_phasor ? kFreeAngleSigma : angle_sigma), 0,
        blocks);
  }
}

// A coordinator with wide fronts tests few of its rows. Returns those, if computing only their covariances is faster.
std::optional<RowCovariances> select_tested_rows(const Problem& problem, const Partition& partition) {
  if (problem.children.empty() || !partition.laterals.nodes.empty()) return std::nullopt;
  std::vector<bool> is_tested(partition.tree->pattern.block_variables.size());
  for (std::size_t block = partition.trunk_variables.size(); const Index row : partition.trunk_rows)
    is_tested[block++] = is_tested_row(problem.rows[row]);
  RowCovariances rows(*partition.tree, is_tested);
  // A feeder's last sweep needs all covariances anyway.
  if (rows.compute_relative_cost() > (problem.is_above_feeders ? 1 : 0.25)) return std::nullopt;
  return rows;
}

}  // namespace

void LinearSystem::append_row(const Problem& problem, const Row& row, MatrixList<double>& blocks) {
  const auto terms = problem.get_all_terms(row);
  const Linearization linearization = problem.linearize(row);
  Matrix2 whitening{};
  if (row.is_observation()) {
    const Vector2 weights = problem.compute_weight(row).get_diagonal();
    whitening = Matrix2::create_symmetric(std::sqrt(weights[0]), 0, std::sqrt(weights[1]));
  } else {
    whitening = compute_whitening(problem.compute_covariance(row));
  }
  const bool has_factor = row.load_factor != kNoIndex;
  const std::size_t column_count = (kUnknownsPerVariable * (terms.size() + (has_factor ? 1 : 0))) + 1;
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
  for (std::size_t index = 0; index < terms.size(); ++index)
    write_derivative(linearization.differentiate(terms, index));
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
  const std::size_t junction_count = partition_->laterals.get_junctions().size();
  jacobians_.reserve(rows.size() + junction_count, 14 * (rows.size() + junction_count));
  whitenings_.clear();
  whitenings_.reserve(junction_count);
  states_ = eliminate_laterals(problem, *partition_);
  run_vectorized<4>([&]<std::size_t>() {
    append_priors(problem, *partition_, blocks);
    for (std::size_t index = 0; index < junction_count; ++index)
      Junction(problem, *partition_, index, states_).append_information(blocks);
    for (const Index row : rows) append_row(problem, problem.rows[row], blocks);
    for (std::size_t index = 0; index < junction_count; ++index) {
      Junction(problem, *partition_, index, states_).append_balances(jacobians_, whitenings_);
      const MatrixView<const double> balances = std::as_const(jacobians_)[rows.size() + index];
      std::ranges::copy(balances.get_entries(), blocks.append_matrix(balances.row_count, balances.column_count).data);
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
  const std::size_t first_block = partition_->get_first_row_block();
  const std::size_t end_block = first_block + partition_->trunk_rows.size();
  const Covariance covariance(elimination_, {}, jacobians_, {first_block, end_block, end_block, false});
  for (std::size_t index = 0; const Index row : partition_->trunk_rows)
    posterior.rows[row].covariance = covariance.get_row_covariance(index++);
  for (std::size_t index = 0; const Index variable : partition_->trunk_variables)
    posterior.covariances[variable] = covariance.get_variable_covariance(index++);
}

void LinearSystem::solve(const Problem& problem, const LinearSolution& columns, Detail detail,
                         Posterior& posterior) const {
  const Partition& partition = *partition_;
  const std::size_t first_block = partition.get_first_row_block();
  const std::size_t row_count = partition.trunk_rows.size();
  const std::vector<double> steps = elimination_.substitute_back(columns.steps);
  const auto tested_rows = detail == Detail::kAll ? std::nullopt : select_tested_rows(problem, partition);
  posterior.has_all_trunk_covariances = !tested_rows;
  Covariance covariance =
      tested_rows ? Covariance(first_block, tested_rows->compute_covariances(elimination_, jacobians_, first_block))
                  : Covariance(elimination_, columns.covariance_root, jacobians_,
                               {first_block, first_block + row_count, partition.tree->pattern.first_factor,
                                detail == Detail::kAll});
  posterior.steps.resize(problem.variables.size());
  posterior.covariances.resize(problem.variables.size());
  posterior.rows.resize(problem.rows.size());
  // Repeating the elimination costs less than keeping it in memory.
  double* const states = detail == Detail::kAll ? eliminate_laterals(problem, partition) : states_;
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
    for (const Term& term : terms) subtract_step(term.variable);
    if (row.load_factor != kNoIndex) subtract_step(row.load_factor);
  };
  run_vectorized<4>([&]<std::size_t>() {
    for (std::size_t index = 0; index < partition.trunk_variables.size(); ++index) {
      posterior.steps[partition.trunk_variables[index]] = to_vector(get_step(steps, index));
      posterior.covariances[partition.trunk_variables[index]] = covariance.get_variable_covariance(index);
    }
    for (std::size_t index = 0; index < row_count; ++index) solve_row(index);
    const Matrix2* whitening = whitenings_.data();
    for (std::size_t index = 0; index < partition.laterals.get_junctions().size(); ++index) {
      const Junction junction(problem, partition, index, states);
      junction.write_solution(jacobians_[row_count + index], whitening, steps, covariance.get_joint_covariance(index));
      whitening += junction.get_whitening_size();
    }
  });
  solve_laterals(problem, partition, detail, posterior);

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
