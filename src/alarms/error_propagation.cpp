#include "alarms/error_propagation.h"

#include "alarms/block_solver.h"

namespace gridse::alarms {
namespace {

using estimation::RowKind;

// The balance of a bus with many branches would give a dense block. So it becomes a chain of parts, joined by auxiliary
// variables, whose variances add up to its own.
constexpr std::size_t kTermsPerPart = 8;
constexpr std::size_t kUsualBlocksPerVariable = 6;

std::size_t count_parts(const LinearizedRow& row) { return (row.terms.size() + kTermsPerPart - 1) / kTermsPerPart; }

Eigen::Vector2d compute_direction(Complex value) { return Eigen::Vector2d(value.real(), value.imag()).normalized(); }

class NormalEquations {
 public:
  NormalEquations(std::span<const LinearizedFeeder* const> feeders, const std::unordered_set<Id>& stale_bus_ids)
      : stale_bus_ids_(stale_bus_ids) {
    std::vector<std::vector<int>> indices;
    std::ranges::transform(feeders, std::back_inserter(indices),
                           std::bind_front(&NormalEquations::add_variables, this));
    next_auxiliary_index_ = errors_.indices.size();
    errors_.values.resize(next_auxiliary_index_ + auxiliary_count_, ErrorPair::Zero());
    blocks_.reserve(kUsualBlocksPerVariable * errors_.values.size());
    for (int index = 0; index < std::ssize(errors_.values); ++index) {
      blocks_.push_back({index, index, Eigen::Matrix2d::Zero()});
    }
    for (std::size_t index = 0; index < feeders.size(); ++index) {
      for (const LinearizedRow& row : feeders[index]->rows) {
        add_row(*feeders[index], indices[index], row);
      }
    }
    add_voltage_level();
  }

  PropagatedErrors solve_equations() && {
    solve_block_system(std::move(blocks_), errors_.values);
    return std::move(errors_);
  }

 private:
  // The index of the variable and the derivative of each term.
  using Part = boost::container::small_vector<std::pair<int, Eigen::Matrix2d>, kTermsPerPart + 2>;

  // Returns the index of each variable.
  std::vector<int> add_variables(const LinearizedFeeder* feeder) {
    std::vector<int> indices;
    for (const LinearizedVariable& variable : feeder->variables) {
      const auto [entry, is_new] = errors_.indices.try_emplace(variable.variable.get_key(), errors_.indices.size());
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

  // Each of the two zones that hold a branch has its drop, and a boundary that stands for the other zone.
  void add_row(const LinearizedFeeder& feeder, std::span<const int> indices, const LinearizedRow& row) {
    const auto count = boundary_counts_.find(indices[row.terms.back().variable]);
    const bool has_both_zones = count != boundary_counts_.end() && count->second > 1;
    if (row.kind == RowKind::kBoundary && has_both_zones) {
      return;
    }
    const double share = row.kind == RowKind::kDrop && has_both_zones ? 0.5 : 1;
    const Eigen::Matrix2d weight = share * static_cast<double>(count_parts(row)) * row.weight;
    Part part;
    for (std::size_t index = 0; index < row.terms.size(); ++index) {
      if (index > 0 && index % kTermsPerPart == 0) {
        const auto auxiliary = static_cast<int>(next_auxiliary_index_++);
        part.emplace_back(auxiliary, -Eigen::Matrix2d::Identity());
        add_part(part, weight);
        part.assign(1, {auxiliary, Eigen::Matrix2d::Identity()});
      }
      part.emplace_back(indices[row.terms[index].variable], row.terms[index].derivative);
    }
    if (!row.is_substitute) {
      add_part(part, weight);
    }
    if (row.errors && row.kind == RowKind::kBoundary) {
      ErrorPair errors = *row.errors;
      if (stale_bus_ids_.contains(feeder.variables[row.terms.front().variable].variable.id)) {
        errors.rightCols<kOutsideSampleCount>().setZero();
      } else {
        errors.col(kUnknownFlowColumn).setZero();
      }
      add_errors(part, weight, errors);
    } else if (row.errors) {
      add_errors(part, weight, *row.errors);
    }
  }

  void add_errors(const Part& part, const Eigen::Matrix2d& weight, const ErrorPair& errors) {
    for (const auto& [index, derivative] : part) {
      add_product(derivative.transpose() * weight, errors, errors_.values[index]);
    }
  }

  void add_part(const Part& part, const Eigen::Matrix2d& weight) {
    for (const auto& [row, left] : part) {
      const Eigen::Matrix2d weighted = left.transpose() * weight;
      for (const auto& [column, right] : part) {
        if (row == column) {
          blocks_[row].value.noalias() += weighted * right;
        } else if (row > column) {
          blocks_.push_back({row, column, weighted * right});
        }
      }
    }
  }

  // A prior of all voltages together, which any measured voltage outweighs. It also fixes the angle frame.
  void add_voltage_level() {
    const double weight = 1 / (kVoltageLevelError * kVoltageLevelError * static_cast<double>(voltages_.size()));
    for (const auto& [index, voltage] : voltages_) {
      blocks_[index].value += weight * Eigen::Matrix2d::Identity();
      errors_.values[index].col(kVoltageLevelColumn) += weight * kVoltageLevelError * compute_direction(voltage);
    }
  }

  const std::unordered_set<Id>& stale_bus_ids_;
  PropagatedErrors errors_;          // holds the right sides until solve_equations
  std::vector<MatrixBlock> blocks_;  // starts with the diagonal
  // These two identify a variable by its index.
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
