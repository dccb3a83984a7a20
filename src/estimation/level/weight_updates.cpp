#include "estimation/level/weight_updates.h"

#include "estimation/linear/row_covariance.h"

namespace gridse::estimation {
namespace {

// A smaller relative change of a row's weight changes only that row's own statistics.
constexpr double kNegligibleWeightChange = 0.1;
// An update loses as many digits as it multiplies or divides the variance of its row by.
constexpr double kLargestVarianceRatio = 1e6;
// Of a row's covariance as a product with the whole covariance. A barely determined direction can cause a larger error.
constexpr double kCovarianceTolerance = 1e-6;

double compute_norm(const Matrix2& matrix) {
  return std::abs(matrix(0, 0)) + std::abs(matrix(0, 1)) + std::abs(matrix(1, 0)) + std::abs(matrix(1, 1));
}

bool is_similar_weight(const Matrix2& first, const Matrix2& second) {
  const Vector2 difference = first.get_diagonal() - second.get_diagonal();
  const Vector2 limit = kNegligibleWeightChange * first.get_diagonal();
  return std::abs(difference[0]) <= limit[0] && std::abs(difference[1]) <= limit[1];
}

std::span<const Index> get_row_variables(const Partition& partition, Index index) {
  return partition.tree->pattern.block_variables[partition.get_first_row_block() + index];
}

}  // namespace

bool WeightUpdates::is_applicable(const Problem& problem, const Partition& partition) {
  return partition.laterals.nodes.empty() &&
         std::ranges::any_of(problem.children, [](const Child& child) { return child.factor->has_many_feeders; });
}

WeightUpdates::WeightUpdates(const Problem& problem, const LinearSystem& system, const Posterior& posterior)
    : system_(&system), steps_(posterior.steps) {
  // Without laterals, all rows are in the trunk.
  for (const Row& row : problem.rows) {
    const Index index = states_.size();
    states_.push_back({problem.compute_weight(row), problem.linearize(row).residual, posterior.rows[index]});
    if (is_tested_row(row)) tested_rows_.push_back(index);
  }
}

bool WeightUpdates::update_posterior(const Problem& problem, Posterior& posterior) {
  std::vector<RowState> targets;
  std::vector<Index> changed_rows;
  for (Index index = 0; index < states_.size(); ++index) {
    const Row& row = problem.rows[index];
    const RowState& target = targets.emplace_back(problem.compute_weight(row), problem.linearize(row).residual);
    if (is_similar_weight(states_[index].weight, target.weight) &&
        to_complex(states_[index].start_residual) == to_complex(target.start_residual))
      continue;
    if (!is_tested_row(row)) return false;
    changed_rows.push_back(index);
  }
  for (std::span<const Index> rest = changed_rows; !rest.empty();) {
    for (auto& cross_covariances : compute_cross_covariances(rest.first(std::min(rest.size(), kBatchSize)))) {
      if (!apply_update(rest.front(), targets[rest.front()], std::move(cross_covariances))) return false;
      rest = rest.subspan(1);
    }
  }
  posterior.steps = steps_;
  for (const Index index : tested_rows_) {
    const auto& [covariance, residual] = states_[index].statistics;
    const Update update = compute_update(states_[index], targets[index]);
    posterior.rows[index] = {covariance - covariance.transform_covariance(update.gain),
                             residual - (covariance * update.shift)};
  }
  return true;
}

WeightUpdates::Update WeightUpdates::compute_update(const RowState& state, const RowState& target) {
  const auto& [covariance, residual] = state.statistics;
  const Matrix2 change = target.weight - state.weight;
  const Matrix2 inverse = (Matrix2::create_identity() + change * covariance).invert();
  return {inverse * change,
          inverse * ((change * residual) + (target.weight * (target.start_residual - state.start_residual)))};
}

// The results are those before any update.
std::vector<std::vector<Matrix2>> WeightUpdates::compute_cross_covariances(std::span<const Index> rows) const {
  const Partition& partition = system_->get_partition();
  Buffer<double> entries(kUnknownsPerVariable * partition.tree->variable_count * kRowPanelSize, 0.0);
  const MatrixView<double> columns{entries.data(), entries.size() / kRowPanelSize, kRowPanelSize};
  for (std::size_t lane = 0; lane < rows.size(); ++lane) {
    const MatrixView<const double> jacobian = system_->get_jacobian(rows[lane]);
    for (std::size_t column = 0; column + 1 < jacobian.column_count; ++column) {
      double* const target = columns[get_unknown(get_row_variables(partition, rows[lane]), column)] + lane;
      target[0] += jacobian[0][column];
      target[kBatchSize] += jacobian[1][column];
    }
  }
  multiply_by_covariance(system_->get_elimination(), columns);
  std::vector<std::vector<Matrix2>> results(rows.size(), std::vector<Matrix2>(partition.trunk_variables.size()));
  for (std::size_t variable = 0; variable < partition.trunk_variables.size(); ++variable) {
    const double* const real = columns[kUnknownsPerVariable * variable];
    const double* const imaginary = real + kRowPanelSize;
    for (std::size_t lane = 0; lane < rows.size(); ++lane) {
      results[lane][variable] = Matrix2::create_from_columns(
          Vector2{real[lane], imaginary[lane]}, Vector2{real[kBatchSize + lane], imaginary[kBatchSize + lane]});
    }
  }
  return results;
}

Matrix2 WeightUpdates::multiply_row(Index index, std::span<const Matrix2> cross_covariances) const {
  const MatrixView<const double> jacobian = system_->get_jacobian(index);
  const auto get_column = [&](std::size_t column) { return Vector2{jacobian[0][column], jacobian[1][column]}; };
  Matrix2 product{};
  for (std::size_t column = 0; const Index variable : get_row_variables(system_->get_partition(), index)) {
    product += Matrix2::create_from_columns(get_column(column), get_column(column + 1)) * cross_covariances[variable];
    column += kUnknownsPerVariable;
  }
  return product;
}

bool WeightUpdates::apply_update(Index index, const RowState& target, std::vector<Matrix2> cross_covariances) {
  for (const Update& earlier : updates_) {
    const Matrix2 factor = earlier.gain * multiply_row(index, earlier.cross_covariances).transpose();
    for (std::size_t variable = 0; Matrix2 & entry : cross_covariances)
      entry = entry - earlier.cross_covariances[variable++] * factor;
  }
  RowState& state = states_[index];
  const Matrix2 covariance = state.statistics.covariance;
  const Matrix2 ratio = Matrix2::create_identity() + (target.weight - state.weight) * covariance;
  if (!(compute_norm(ratio) + compute_norm(ratio.invert()) < kLargestVarianceRatio &&
        compute_norm(multiply_row(index, cross_covariances) - covariance) <=
            kCovarianceTolerance * compute_norm(covariance)))
    return false;
  Update& update = updates_.emplace_back(compute_update(state, target));
  update.cross_covariances = std::move(cross_covariances);
  state.statistics.residual += target.start_residual - state.start_residual;
  state.start_residual = target.start_residual;
  state.weight = target.weight;
  for (const Index row : tested_rows_) {
    const Matrix2 product = multiply_row(row, update.cross_covariances);
    RowStatistics& statistics = states_[row].statistics;
    statistics = {statistics.covariance - product.transform_covariance(update.gain),
                  statistics.residual - (product * update.shift)};
  }
  for (std::size_t index_in_trunk = 0; const Index variable : system_->get_partition().trunk_variables)
    steps_[variable] += update.cross_covariances[index_in_trunk++] * update.shift;
  return true;
}

}  // namespace gridse::estimation
