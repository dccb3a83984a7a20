#pragma once

// What one level of the pass solves: its own rows, and the factors of the levels below it.

#include <optional>

#include "estimation/border_factor.h"
#include "estimation/error_model/constants.h"

namespace gridse::estimation {

struct Child {
  const BorderFactor* factor = nullptr;
  // This problem's index for each of the factor's variables, and for each of its rows. A boundary that has closed has
  // none.
  std::vector<Index> variables;
  std::vector<Index> rows;

  [[nodiscard]] std::span<const Index> get_columns() const { return std::span(variables).first(factor->column_count); }
};

// An injection of a zone whose mean is a prior (rows/load_prior.h).
struct PriorInjection {
  Index row = 0;
  double common_sigma = 0;     // of the relative error that it shares with others
  double common_variance = 0;  // what that error has added to its row
};

struct Problem {
  PassSettings settings;
  std::vector<Variable> variables;
  std::vector<Complex> values;  // the linearization point
  std::vector<Fragment> fragments;
  // By fragment, without a border: the prior of its root's magnitude around its present value. It only damps a step.
  std::vector<double> level_sigmas;
  // Empty, or by variable: the standard deviation of the prior of a tie's current around 0, or 0 if it has none.
  std::vector<double> tie_sigmas;
  std::vector<Row> rows;
  std::optional<RowOffsets> first_rows;  // of a zone, without the rows of its load factors, which are last
  std::shared_ptr<const std::vector<Term>> terms;
  std::vector<Child> children;
  std::vector<PriorInjection> prior_injections;
  std::vector<Id> loaded_open_branch_ids;  // see BorderFactor
  Index contradicted_drop_count = 0;       // in the last sweep of a coordinator
  // No level lies above it. Only then `references` has, for each fragment, the voltage whose angle is 0, or kNoIndex.
  bool is_root = false;
  std::vector<Index> references;
  // An inner node of the reduction tree. Its cost is cubic in its border, so it defers only voltages and a few flows.
  bool is_tree_node = false;
  bool is_above_feeders = false;  // a group, a node of that tree, or the root

  // Returns rows that include all of the kinds from `first` to `last`. The flows must be selected together.
  [[nodiscard]] std::span<const Row> select_rows(RowKind first, RowKind last) const {
    const auto [begin, end] = find_row_range(first, last);
    return {rows.data() + begin, rows.data() + end};
  }
  [[nodiscard]] std::span<Row> select_rows(RowKind first, RowKind last) {
    const auto [begin, end] = find_row_range(first, last);
    return {rows.data() + begin, rows.data() + end};
  }
  [[nodiscard]] std::span<const Row> select_rows(RowKind kind) const { return select_rows(kind, kind); }
  [[nodiscard]] std::span<Row> select_rows(RowKind kind) { return select_rows(kind, kind); }
  [[nodiscard]] std::pair<std::size_t, std::size_t> find_row_range(RowKind first, RowKind last) const {
    if (!first_rows) return {0, rows.size()};
    return {(*first_rows)[static_cast<std::size_t>(first)],
            last >= RowKind::kLoadFactor ? rows.size() : (*first_rows)[static_cast<std::size_t>(last) + 1]};
  }
  [[nodiscard]] bool has_row(RowKind kind) const {
    return std::ranges::any_of(select_rows(kind), [&](const Row& row) { return row.kind == kind; });
  }

  [[nodiscard]] std::span<const Term> get_terms(const Row& row) const {
    return {terms->data() + row.first_term, row.term_count};
  }
  [[nodiscard]] std::span<const Term> get_all_terms(const Row& row) const { return add_couplings(row, get_terms(row)); }
  // Returns the target of an injection row, less what the admittances at its bus consume at 1 pu.
  [[nodiscard]] Complex compute_nominal_injection(const Row& row) const {
    return to_complex(row.get_target()) - std::conj(get_terms(row)[0].coefficient);
  }
  [[nodiscard]] bool has_load_factor() const { return has_row(RowKind::kLoadFactor); }
  [[nodiscard]] Index get_fragment(const Row& row) const { return variables[get_terms(row)[0].variable].fragment; }

  [[nodiscard]] Linearization linearize(const Row& row) const {
    Linearization result = linearize_row(row, get_terms(row), values);
    if (row.kind == RowKind::kDrop && !row.is_transformer()) {
      result.resistance_error = settings.tolerances[grid::Tolerance::kResistance];
      result.impedance_end = row.term_count + row.mutual_count;
      for (const Term& term : get_all_terms(row).first(result.impedance_end).subspan(2)) {
        result.residual -=
            result.by_sum * to_vector(values[term.variable] * (term.coefficient.real() * result.resistance_error));
      }
    }
    if (row.load_factor != kNoIndex) result.residual += to_vector(Complex(row.base_power) * values[row.load_factor]);
    // The unweighted second component of a magnitude is the current across its present direction, for its fault test.
    if (row.kind == RowKind::kCurrentMagnitude)
      result.by_sum = Matrix2::create_product(to_vector(std::conj(normalize(sum_terms(get_all_terms(row), values)))));
    // In plain least squares a prior only damps the step.
    if (settings.is_plain && row.kind == RowKind::kInjection)
      result.residual = row.variance < kInfinity ? result.residual : Vector2{};
    if (settings.is_plain && row.kind == RowKind::kUnbalance)
      result.residual = row.total_variance < square(kFreeUnbalance) ? result.residual : Vector2{};
    return result;
  }

  // For a balance: the target that gives it the residual of `linearize`.
  [[nodiscard]] Vector2 compute_balance_target(const Row& row) const {
    if (!settings.is_plain && row.load_factor == kNoIndex) return row.get_target();
    return [&]() __attribute__((noinline)) {
      return row.get_target() + (linearize(row).residual - linearize_row(row, get_terms(row), values).residual);
    }();
  }

  [[nodiscard]] Matrix2 compute_covariance(const Row& row) const {
    if (row.kind != RowKind::kDrop) return Matrix2::create_diagonal(row.total_variance);
    const auto get_error = [&](std::size_t index) {
      return get_error_shape(row, index, get_terms(row), values) *
             square(settings.tolerances[row.error_classes[index]]);
    };
    const Matrix2 covariance = get_error(0).add_diagonal(row.total_variance);
    return row.is_transformer() ? covariance + get_error(1) : covariance;
  }

  // Returns the inverse of the row's covariance.
  [[nodiscard]] Matrix2 compute_weight(const Row& row) const {
    return row.kind == RowKind::kDrop ? compute_covariance(row).invert()
                                      : Matrix2::create_diagonal(1 / row.total_variance);
  }
};

// Stacks `factors`, which must outlive the result, and turns their linearization points into one angle frame.
Problem stack_factors(std::span<const BorderFactor* const> factors);

// Returns a factor without eliminated rows: `variables`, and the deferred rows, which must have no other variables.
BorderFactor extract_border(const Problem& problem, std::span<const Index> variables);

// Returns a factor with all variables and rows of `problem`.
BorderFactor defer_all_rows(Problem problem);

}  // namespace gridse::estimation
