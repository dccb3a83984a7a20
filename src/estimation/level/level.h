#pragma once

// One level of the hierarchy: a Problem with its linearization and elimination.
// Block i is measurement i; the children's factors follow the measurements.

#include "estimation/level/frame_alignment.h"
#include "estimation/level/problem.h"
#include "estimation/linear/elimination.h"
#include "estimation/linear/rank_analysis.h"

namespace gridse::estimation {

struct RefinementOptions {
  double tolerance = 0;
  int iteration_limit = 0;
  bool relaxes_damping = true;
};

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

  // Whether an injection is unmeasured, here or below, so that a flow may be barely determined.
  [[nodiscard]] bool has_unmeasured_injections() const;
  // Returns the map to a child's unknowns that the current elimination used.
  [[nodiscard]] FrameAlignment align_child(std::size_t child) const;

  void set_measurement_state(std::size_t index, MeasurementState state, FaultCause cause = FaultCause::kSensor);
  void set_measurement_weight(std::size_t index, double weight);
  void set_child_weight(std::size_t child, double weight);
  // Defers more measurements, which adds border buses, and returns to the start point.
  void defer_to_parent(std::span<const std::size_t> indices);

  // Selects the linearization point by damped Gauss-Newton steps from the start point.
  // Returns false, and stays at the start point, if the steps reach no plausible voltages.
  bool find_linearization_point();

  // Levenberg-Marquardt steps toward the optimum for the given border voltages. The damping vanishes unless a barely
  // determined direction would carry the voltages far away. Invalidates the elimination.
  void refine_voltages(std::span<const Complex> border_voltages, const RefinementOptions& options);

  // Multiplies the voltages of each fragment. Invalidates the elimination.
  void scale_fragments(std::span<const Complex> multipliers);

  // Linearizes and eliminates without damping.
  void eliminate_undamped(Linearization linearization = Linearization::kExact);

  // Linearizes at the start point and eliminates with a prior that only excludes impossible voltages.
  void eliminate_at_start();

  // Eliminates again at other voltages, with new factors on the children's same buses.
  // Later steps have `damping_scale` times the usual damping.
  void relinearize(std::vector<Complex> voltages, std::span<const BorderFactor* const> factors, double damping_scale);

  // Requires eliminate_undamped. Leaves damped_rows empty.
  [[nodiscard]] BorderFactor build_factor() const;
  [[nodiscard]] std::vector<double> compute_damped_rows() const;

 private:
  // Each weight is 1 / sigma of a step in pu of voltage; 0 disables it.
  struct Damping {
    double bus_weight = 0;
    double difference_weight = 0;  // between the buses of one block; also selects the children's damped rows
    double injection_weight = 0;   // of the voltage that an unmeasured injection drops, rather than of its step
  };

  // Returns which blocks take part.
  std::vector<bool> linearize_blocks(Linearization linearization, const Damping& damping,
                                     MatrixList<double>& blocks) const;
  void eliminate_blocks(Linearization linearization, const Damping& damping);
  void analyze_rank();
  // Returns the largest change. If it exceeds `step_limit` or the new voltages would be implausible, changes nothing
  // and returns nothing.
  std::optional<double> apply_step(std::span<const double> border_steps, double step_limit);

  Problem problem_;
  std::vector<Complex> start_voltages_;
  std::shared_ptr<const EliminationTree> tree_;
  MatrixList<double> blocks_;
  std::vector<bool> is_block_active_;
  Linearization linearization_ = Linearization::kExact;
  Elimination elimination_;
  RankAnalysis rank_analysis_;
  bool is_rank_current_ = false;
  double damping_scale_ = 1;
};

}  // namespace gridse::estimation
