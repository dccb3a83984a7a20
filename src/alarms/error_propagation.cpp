#include "alarms/error_propagation.h"

#include <Eigen/SparseCholesky>

namespace gridse::alarms {
namespace {

using estimation::RowKind;
using Factor = Eigen::SimplicialLDLT<Eigen::SparseMatrix<double>>;

// The balance of a bus with many branches would give a dense block. So it becomes a chain of parts, joined by auxiliary
// variables, whose variances add up to its own.
constexpr std::size_t kTermsPerPart = 8;

std::size_t count_parts(const LinearizedRow& row) { return (row.terms.size() + kTermsPerPart - 1) / kTermsPerPart; }

Eigen::Vector2d compute_direction(Complex value) { return Eigen::Vector2d(value.real(), value.imag()).normalized(); }

// Factor::solve would traverse the factor once per column.
void substitute_columns(const Factor& factor, PropagatedErrors::Matrix& values) {
  const Eigen::SparseMatrix<double>& lower = factor.matrixL().nestedExpression();
  values = factor.permutationP() * values;
  for (Eigen::Index column = 0; column < lower.cols(); ++column) {
    for (Eigen::SparseMatrix<double>::InnerIterator entry(lower, column); entry; ++entry) {
      values.row(entry.row()) -= entry.value() * values.row(column);
    }
  }
  values = factor.vectorD().cwiseInverse().eval().asDiagonal() * values;
  for (Eigen::Index column = lower.cols(); column-- > 0;) {
    for (Eigen::SparseMatrix<double>::InnerIterator entry(lower, column); entry; ++entry) {
      values.row(column) -= entry.value() * values.row(entry.row());
    }
  }
  values = factor.permutationPinv() * values;
}

class NormalEquations {
 public:
  NormalEquations(std::span<const LinearizedFeeder* const> feeders, const std::unordered_set<Id>& stale_bus_ids)
      : stale_bus_ids_(stale_bus_ids) {
    std::vector<std::vector<int>> indices;
    std::ranges::transform(feeders, std::back_inserter(indices),
                           std::bind_front(&NormalEquations::add_variables, this));
    next_auxiliary_index_ = 2 * errors_.row_indices.size();
    errors_.values.setZero(static_cast<Eigen::Index>(next_auxiliary_index_ + (2 * auxiliary_count_)), kColumnCount);
    for (std::size_t index = 0; index < feeders.size(); ++index) {
      for (const LinearizedRow& row : feeders[index]->rows) {
        add_row(*feeders[index], indices[index], row);
      }
    }
    add_voltage_level();
  }

  PropagatedErrors solve_equations() && {
    Eigen::SparseMatrix<double> gain(errors_.values.rows(), errors_.values.rows());
    gain.setFromTriplets(entries_.begin(), entries_.end());
    if (const Factor factor(gain); factor.info() == Eigen::Success) {
      substitute_columns(factor, errors_.values);
    } else {
      errors_.values.setConstant(std::numeric_limits<double>::quiet_NaN());
    }
    return std::move(errors_);
  }

 private:
  // The index of the first unknown and the derivative of each term.
  using Part = boost::container::small_vector<std::pair<int, Eigen::Matrix2d>, kTermsPerPart + 2>;

  // Returns the index of each variable's first unknown.
  std::vector<int> add_variables(const LinearizedFeeder* feeder) {
    std::vector<int> indices;
    for (const LinearizedVariable& variable : feeder->variables) {
      const auto [entry, is_new] =
          errors_.row_indices.try_emplace(variable.variable.get_key(), 2 * errors_.row_indices.size());
      indices.push_back(entry->second);
      if (is_new && variable.variable.is_voltage()) {
        voltages_.emplace_back(entry->second, variable.value);
      }
    }
    for (const LinearizedRow& row : feeder->rows) {
      auxiliary_count_ += count_parts(row) - 1;
      if (row.kind == RowKind::kBoundary) {
        ++boundary_counts_[indices[row.terms.back().variable]];
      }
    }
    return indices;
  }

  // Only the lower triangle is stored.
  void add_block(int first_row, int first_column, const Eigen::Matrix2d& block) {
    for (int row = 0; row < 2; ++row) {
      for (int column = 0; column < 2 && first_column + column <= first_row + row; ++column) {
        entries_.emplace_back(first_row + row, first_column + column, block(row, column));
      }
    }
  }

  // Each of the two zones that hold a branch has its drop, and a boundary that stands for the other zone.
  void add_row(const LinearizedFeeder& feeder, std::span<const int> indices, const LinearizedRow& row) {
    const auto count = boundary_counts_.find(indices[row.terms.back().variable]);
    const bool has_both_zones = count != boundary_counts_.end() && count->second > 1;
    bool has_errors = row.errors.size() > 0;
    if (row.kind == RowKind::kBoundary) {
      if (has_both_zones) {
        return;
      }
      has_errors = stale_bus_ids_.contains(feeder.variables[row.terms.front().variable].variable.id);
    }
    const double share = row.kind == RowKind::kDrop && has_both_zones ? 0.5 : 1;
    const Eigen::Matrix2d weight = share * static_cast<double>(count_parts(row)) * row.weight;
    Part part;
    for (std::size_t index = 0; index < row.terms.size(); ++index) {
      if (index > 0 && index % kTermsPerPart == 0) {
        const auto auxiliary = static_cast<int>(std::exchange(next_auxiliary_index_, next_auxiliary_index_ + 2));
        part.emplace_back(auxiliary, -Eigen::Matrix2d::Identity());
        add_part(part, weight);
        part.assign(1, {auxiliary, Eigen::Matrix2d::Identity()});
      }
      part.emplace_back(indices[row.terms[index].variable], row.terms[index].derivative);
    }
    if (!row.is_substitute) {
      add_part(part, weight);
    }
    if (has_errors) {
      for (const auto& [index, derivative] : part) {
        errors_.values.middleRows<2>(index).noalias() +=
            (derivative.transpose() * weight) * row.errors.leftCols<kColumnCount>();
      }
    }
  }

  void add_part(const Part& part, const Eigen::Matrix2d& weight) {
    for (const auto& [row_index, left] : part) {
      for (const auto& [column_index, right] : part) {
        add_block(row_index, column_index, left.transpose() * weight * right);
      }
    }
  }

  // A prior of all voltages together, which any measured voltage outweighs. It also fixes the angle frame.
  void add_voltage_level() {
    const double weight = 1 / (kVoltageLevelError * kVoltageLevelError * static_cast<double>(voltages_.size()));
    for (const auto& [index, voltage] : voltages_) {
      add_block(index, index, weight * Eigen::Matrix2d::Identity());
      errors_.values.block<2, 1>(index, kVoltageLevelColumn) +=
          weight * kVoltageLevelError * compute_direction(voltage);
    }
  }

  const std::unordered_set<Id>& stale_bus_ids_;
  PropagatedErrors errors_;  // holds the right sides until solve_equations
  std::vector<Eigen::Triplet<double>> entries_;
  // These two identify a variable by the index of its first unknown.
  std::vector<std::pair<int, Complex>> voltages_;
  boost::unordered_flat_map<int, int> boundary_counts_;
  std::size_t auxiliary_count_ = 0;
  std::size_t next_auxiliary_index_ = 0;
};

}  // namespace

PropagatedErrors propagate_errors(std::span<const LinearizedFeeder* const> feeders,
                                  const std::unordered_set<Id>& stale_bus_ids) {
  return NormalEquations(feeders, stale_bus_ids).solve_equations();
}

}  // namespace gridse::alarms
