#pragma once

// A hypothesis is a change of low rank to a TreeModel. A Fit is the exact posterior under a set of them.

#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>

#include "estimation/hypotheses/tree_model.h"
#include "estimation/result.h"

namespace gridse::estimation {

struct Coefficient {
  Index unknown = 0;
  double value = 0;
};
using Direction = boost::container::small_vector<Coefficient, 2>;

// Borders the model's system by one unknown, the amplitude t, and the row g'x + curvature t = target.
struct Equation {
  Direction direction;  // g
  double curvature = 0;
  double target = 0;
  std::shared_ptr<const std::vector<double>> column;  // K^-1 g, once it is solved
};

struct Hypothesis {
  // Its probability is unset, and its offset is per unit of the first amplitude. Empty if it names no element.
  std::optional<Cause> cause;
  Index node = 0;
  // The log of its prior odds, plus the normalization of its equations.
  double log_weight = 0;
  boost::container::small_vector<Equation, 2> equations;

  // An extra term with the prior `mean` and `variance`, in a direction of multipliers.
  Hypothesis& add_error(Direction direction, double mean, double variance);
  // The same with a flat prior of density 1, for amplitudes that are small against `range`.
  Hypothesis& add_free_term(Direction direction, double range);
  Hypothesis& add_observation(Direction direction, double value, double variance);

  // Two hypotheses about one element exclude each other.
  [[nodiscard]] bool excludes(const Hypothesis& other) const {
    return cause && other.cause && cause->element_id == other.cause->element_id &&
           cause->conductor == other.cause->conductor;
  }
};

using Member = std::shared_ptr<const Hypothesis>;

// Returns `hypothesis` with all its columns.
Member solve_columns(const TreeModel& model, Hypothesis hypothesis);

// A fit adds `amplitude` times `column` to the model's means, and subtracts the product of `column`, `inverse_diagonal`
// and its transpose from the inverse of K.
struct RankOneCorrection {
  std::vector<double> column;
  double inverse_diagonal = 0;
  double amplitude = 0;
};

// The equations without a column, of all members and of the arguments of one call, must be at one node.
class Fit {
 public:
  explicit Fit(const TreeModel& model, std::span<const Member> members = {});

  void add_member(Member member);
  // Returns the log posterior odds of adding `hypothesis`.
  [[nodiscard]] double compute_gain(const Hypothesis& hypothesis);
  // Returns the posterior of g'x for the equations of `probe`: their means, and their covariance by rows.
  [[nodiscard]] std::pair<std::vector<double>, std::vector<double>> predict_values(const Hypothesis& probe);

  [[nodiscard]] const TreeModel& get_model() const { return *model_; }
  [[nodiscard]] const std::vector<Member>& get_members() const { return members_; }
  // Includes the members' prior odds, and is 0 without members.
  [[nodiscard]] double get_log_evidence() const { return log_evidence_; }
  [[nodiscard]] double compute_first_amplitude(std::size_t member_index) const;
  // Returns one for each equation. All must have their columns.
  [[nodiscard]] std::vector<RankOneCorrection> compute_corrections() const;
  // Returns the first component of the potential of each node.
  [[nodiscard]] std::vector<double> compute_potentials() const;

 private:
  // One step of the LDL' factorization of the bordered system.
  struct Pivot {
    const Equation* equation;
    double inverse_diagonal;
    double residual;
  };

  [[nodiscard]] double compute_covariance(const Equation& first, const Equation& second) const;
  // Returns the gain.
  double append_pivots(const Hypothesis& hypothesis);
  void truncate_pivots(std::size_t count);
  [[nodiscard]] std::vector<double> compute_amplitudes() const;

  const TreeModel* model_;
  std::vector<Member> members_;
  std::vector<Pivot> pivots_;
  std::vector<double> lower_;  // the rows of L D, without the diagonal
  double log_evidence_ = 0;
};

}  // namespace gridse::estimation
