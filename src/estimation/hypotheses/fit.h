#pragma once

// A hypothesis is a change of low rank to a TreeModel. A Fit is the exact posterior under a set of them.

#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>

#include "estimation/hypotheses/tree_model.h"
#include "estimation/linear/augmented_matrix.h"
#include "estimation/result.h"

namespace gridse::estimation {

class Anomaly;

// Few fits have more equations.
inline constexpr std::size_t kUsualPivotCount = 20;

using Direction = boost::container::small_vector<Coefficient, 2>;

// Borders the model's system by one unknown, the amplitude t, and the row g'x + curvature t = target.
struct Equation {
  Direction direction;  // g
  double curvature = 0;
  double target = 0;
  std::shared_ptr<const Column> column;  // once it is solved
};

// What the pivots of one hypothesis, or of one in each lane, add to the log evidence.
template <typename Real>
struct BasicPivotScore {
  Real determinant = Real{} + 1;
  Real chi_square{};

  void add_pivot(const Real& curvature, const Real& diagonal, const Real& residual) {
    // A pivot has the sign of its curvature, unless rounding errors dominate it.
    determinant *= diagonal * curvature < 0 ? Real{} + kInfinity : get_maximum<Real>(diagonal, -diagonal);
    chi_square += residual * residual * (1 / diagonal);
  }

  [[nodiscard]] BasicPivotScore<double> get_lane(std::size_t lane) const {
    return {determinant[lane], chi_square[lane]};
  }

  [[nodiscard]] double compute_gain(double log_weight) const {
    const double gain = log_weight - ((chi_square + compute_logarithm(determinant)) / 2);
    return std::isfinite(gain) ? gain : -kInfinity;
  }
};
using PivotScore = BasicPivotScore<double>;

struct Hypothesis {
  // Its probability is unset, and its offset is per unit of the first amplitude. Empty if it names no element.
  std::optional<Cause> cause;
  Index node = 0;
  // The log of its prior odds, plus the normalization of its equations.
  double log_weight = 0;
  boost::container::small_vector<Equation, 4> equations;
  const Anomaly* compact_form = nullptr;  // in its table, if it has one

  // An extra term with the prior `mean` and `variance`, in a direction of multipliers.
  Hypothesis& add_error(Direction direction, double mean, double variance);
  // The same with a flat prior of density 1, for amplitudes that are small against `range`.
  Hypothesis& add_free_term(Direction direction, double range);
  // An extra term with a mean of 0, in the direction of the sum of `model` with `index`.
  Hypothesis& add_common_error(const TreeModel& model, std::size_t index, double variance);
  Hypothesis& add_observation(Direction direction, double value, double variance);

  // Two hypotheses about one element exclude each other. The fault of a whole sensor and that of one of its phases
  // would both cancel the same observation.
  [[nodiscard]] bool excludes(const Hypothesis& other) const {
    if (!cause || !other.cause || cause->element_id != other.cause->element_id) return false;
    return cause->conductor == other.cause->conductor ||
           (cause->kind == CauseKind::kSensorFault && std::min(cause->conductor, other.cause->conductor) == 0);
  }
};

// In both components, a free term at a multiplier of `node`, and an observation that its export is 0.
struct Cut {
  Index node = 0;
  Quantity multiplier = kBalanceMultiplier;
  double range = 0;     // of the free term
  double variance = 0;  // of the observation

  void append_equations(Hypothesis& hypothesis) const;
};

using Member = std::shared_ptr<const Hypothesis>;

// The result does not own `hypothesis`.
inline Member borrow_member(const Hypothesis& hypothesis) { return {Member(), &hypothesis}; }

// Returns `hypothesis` with all its columns. With a `path` from a node to its root, it must be on that path, and so
// must each equation of its fits that has no larger column.
Member solve_columns(const TreeModel& model, Hypothesis hypothesis, std::span<const Index> path = {});

// The same for those of `equations` that have no column yet.
void solve_columns(const TreeModel& model, std::span<Equation* const> equations, std::span<const Index> path);

// The factorization of a fit, in the form that the screening of many small hypotheses reads.
struct PivotColumns {
  struct Entry {
    const double* column = nullptr;
    double inverse_diagonal = 0;
    double amplitude = 0;  // if no later pivot existed
  };

  boost::container::small_vector<Entry, kUsualPivotCount> entries;
  // The rows of L, without the diagonal.
  boost::container::small_vector<double, kUsualPivotCount * kUsualPivotCount / 2> lower;
};

// The equations without a column, of all members and of the arguments of one call, must have unknowns whose covariances
// TreeModel::get_covariance knows.
class Fit {
 public:
  explicit Fit(const TreeModel& model, std::span<const Member> members = {});

  void add_member(Member member);
  // Returns the log posterior odds of adding `hypothesis`.
  [[nodiscard]] double compute_gain(const Hypothesis& hypothesis);
  // Returns the log likelihood ratio of adding each of `cuts`. Each equation must have a column for their nodes.
  [[nodiscard]] ScratchBuffer<double> compute_cut_gains(std::span<const Cut> cuts) const;
  // Returns the posterior of a Forecast.
  [[nodiscard]] AugmentedMatrix predict_values(const Hypothesis& probe) const;

  [[nodiscard]] const TreeModel& get_model() const { return *model_; }
  [[nodiscard]] std::size_t get_member_count() const { return members_.size(); }
  // Includes the members' prior odds, and is 0 without members.
  [[nodiscard]] double get_log_evidence() const { return log_evidence_; }
  [[nodiscard]] double compute_first_amplitude(std::size_t member_index) const;
  // Each equation must have a column for all nodes.
  [[nodiscard]] PivotColumns list_pivot_columns() const;
  // Returns the first component of the potential of each node.
  [[nodiscard]] ScratchBuffer<double> compute_potentials() const;
  // Returns the power that each node exports into its branch.
  [[nodiscard]] std::vector<Complex> compute_exports() const;

 private:
  friend class Forecast;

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
  [[nodiscard]] boost::container::small_vector<double, kUsualPivotCount> compute_amplitudes() const;
  template <typename Real>
  void score_cuts(std::span<const Cut> cuts, Real* entries, double* gains) const;

  const TreeModel* model_;
  boost::container::small_vector<Member, kUsualPivotCount> members_;
  boost::container::small_vector<Pivot, kUsualPivotCount> pivots_;
  // The rows of L D, without the diagonal.
  boost::container::small_vector<double, kUsualPivotCount * kUsualPivotCount / 2> lower_;
  double log_evidence_ = 0;
};

// The posterior of g'x for some equations under a fit. That under a fit with further members only adds their pivots.
class Forecast {
 public:
  // The equations must outlive it.
  Forecast(const Fit& fit, std::span<const Equation* const> equations);
  Forecast(const Fit& fit, const Hypothesis& probe);

  // The first members of `fit` must be those of the fit of this forecast.
  [[nodiscard]] Forecast extend_fit(const Fit& fit) const;

  // Returns their covariance, with their means in the last column.
  [[nodiscard]] AugmentedMatrix take_posterior() && { return std::move(posterior_); }

 private:
  using Equations = boost::container::small_vector<const Equation*, kUsualPivotCount>;

  Forecast(const Fit& fit, const Forecast& start);
  Forecast(const Fit& fit, Equations equations);
  void add_pivots(const Fit& fit, std::size_t first_pivot);

  Equations equations_;
  std::size_t pivot_count_;
  AugmentedMatrix posterior_;
  AugmentedMatrix upper_;  // by pivot: the new columns of D L'
};

}  // namespace gridse::estimation
