#pragma once

// One level of the hierarchy: a Problem with its linearization and elimination.
// Block i is measurement i; the children's factors follow the measurements.

#include "estimation/level/problem.h"
#include "estimation/linear/elimination.h"
#include "estimation/linear/rank_analysis.h"

namespace gridse::estimation {

class Level {
 public:
  // The problem's parts must be set, and its voltages must be the start point.
  Level(Problem problem, EliminationTreeCache& cache);

  [[nodiscard]] const Problem& get_problem() const { return problem_; }
  [[nodiscard]] const EliminationTree& get_tree() const { return *tree_; }
  [[nodiscard]] const Elimination& get_elimination() const { return elimination_; }
  [[nodiscard]] const RankAnalysis& get_rank_analysis() const { return rank_analysis_; }
  [[nodiscard]] MatrixView<const double> get_block(std::size_t block) const { return blocks_[block]; }
  [[nodiscard]] bool is_block_active(std::size_t block) const { return is_block_active_[block]; }
  [[nodiscard]] std::size_t get_child_block(std::size_t child) const {
    return problem_.measurements.items.size() + child;
  }

  void set_measurement_state(std::size_t index, MeasurementState state, FaultCause cause = FaultCause::kSensor);
  void set_measurement_weight(std::size_t index, double weight);
  void set_child_active(std::size_t child, bool is_active);

  // Selects the linearization point by damped Gauss-Newton steps from the start point.
  // Returns false, and stays at the start point, if the steps reach no plausible voltages.
  bool find_linearization_point();

  // Continues from eliminate_undamped to the optimum of this level's own measurements. Stays where it is if that does
  // not converge.
  void converge_to_optimum(double tolerance);

  // Linearizes and eliminates without damping. One unknown per dimension of the null space is fixed, which changes no
  // determined unknown.
  void eliminate_undamped();

  // Linearizes at the start point and eliminates with a prior that only excludes impossible voltages.
  void eliminate_at_start();

  // Eliminates again at other voltages, with new factors on the children's same buses.
  void relinearize(std::vector<Complex> voltages, std::span<const BorderFactor* const> factors);

  // Requires eliminate_undamped.
  [[nodiscard]] BorderFactor build_factor() const;

 private:
  void linearize_blocks(Linearization linearization);
  void eliminate_with_prior(double weight, bool fix_free_unknowns);
  void analyze_rank();
  // Returns the largest change, or nothing if the new voltages are implausible.
  std::optional<double> apply_step(double border_weight);

  Problem problem_;
  std::vector<Complex> start_voltages_;
  std::shared_ptr<const EliminationTree> tree_;
  MatrixList<double> blocks_;
  std::vector<bool> is_block_active_;
  Elimination elimination_;
  RankAnalysis rank_analysis_;
  bool is_rank_current_ = false;
};

}  // namespace gridse::estimation
