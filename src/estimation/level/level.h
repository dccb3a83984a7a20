#pragma once

// One level of the hierarchy: a Problem with its linearization and elimination.

#include "estimation/level/blocks.h"
#include "estimation/level/frame_alignment.h"
#include "estimation/level/structure.h"
#include "estimation/linear/elimination.h"

namespace gridse::estimation {

struct RefinementOptions {
  double tolerance = 0;
  int iteration_limit = 0;
  bool relaxes_damping = true;
};

struct LinearSteps {
  ScratchVector<double> steps;
  ScratchVector<NodeSolution> nodes;
};

// Returns the residuals of a block with two rows over the buses of `terms`.
inline Vector2 compute_linear_residuals(MatrixView<const double> rows, std::span<const Term> terms,
                                        std::span<const double> steps) {
  const auto get_column = [&](std::size_t column) { return Vector2{rows[0][column], rows[1][column]}; };
  Vector2 residuals = get_column(rows.column_count - 1);
  for (std::size_t position = 0; position < terms.size(); ++position) {
    const Complex step = get_bus_step(steps, terms[position].bus);
    residuals -= (get_column(kUnknownsPerBus * position) * step.real()) +
                 (get_column((kUnknownsPerBus * position) + 1) * step.imag());
  }
  return residuals;
}

class Level {
 public:
  // Defers what this level cannot check, and fits the problem's flat voltages to its readings as the start point.
  Level(Problem problem, StructureCache& cache);

  [[nodiscard]] const Problem& get_problem() const { return problem_; }
  [[nodiscard]] const Partition& get_partition() const { return structure_.symbolic->partition; }
  [[nodiscard]] const std::vector<Index>& get_border() const { return get_partition().border; }
  // These three cover the trunk, in its own bus indices.
  [[nodiscard]] const EliminationTree& get_tree() const { return *structure_.symbolic->tree; }
  [[nodiscard]] const Elimination& get_elimination() const { return elimination_; }
  [[nodiscard]] const RankAnalysis& get_rank_analysis() const {
    return structure_.lazy->get_rank_analysis(problem_, *structure_.symbolic);
  }
  [[nodiscard]] const Blocks& get_blocks() const { return blocks_; }

  // Whether an injection is unmeasured, here or below, so that a flow may be barely determined.
  [[nodiscard]] bool has_unmeasured_injections() const { return has_unmeasured_injections_; }
  // Returns the map to a child's unknowns that the current elimination used.
  [[nodiscard]] FrameAlignment align_child(std::size_t child) const;

  // Returns the steps of all unknowns, given those of the border. Without those, returns the local solution.
  [[nodiscard]] LinearSteps substitute_back(std::span<const double> border_steps) const;

  void prefetch_data() const;

  void set_measurement_state(std::size_t index, MeasurementState state, FaultCause cause = FaultCause::kSensor);
  void set_measurement_weight(std::size_t index, double weight);
  void set_child_weight(std::size_t child, double weight);
  // Defers more measurements, which adds border buses, and returns to the start point.
  void defer_to_parent(std::span<const std::size_t> indices);

  // Until this call, an unmeasured injection in a lateral has a wide prior, which serves for the linearization point
  // and
  // the bad-data search. Factors, ranks and refinement require it. Requires and keeps the effect of eliminate_undamped.
  void remove_injection_priors();

  // Selects the linearization point by damped Gauss-Newton steps from the start point.
  // Ends with the effect of eliminate_undamped.
  // Returns false, and stays at the start point without an elimination, if the steps reach no plausible voltages.
  bool find_linearization_point();

  // Levenberg-Marquardt steps toward the optimum for the given border voltages. The damping vanishes unless a barely
  // determined direction would carry the voltages far away. Invalidates the elimination.
  void refine_voltages(std::span<const Complex> border_voltages, const RefinementOptions& options);

  // Multiplies the voltages of each fragment, and its start point. Invalidates the elimination.
  void scale_fragments(std::span<const Complex> multipliers);

  // Linearizes and eliminates without damping.
  void eliminate_undamped(Linearization linearization = Linearization::kExact);

  // Linearizes at the start point and eliminates with a prior that only excludes impossible voltages.
  void eliminate_at_start();

  // For steps that all levels take together. The factor must have the buses of the one that it replaces.
  void set_voltages(std::vector<Complex> voltages);
  void set_child_factor(std::size_t child, const BorderFactor& factor) { problem_.children[child].factor = &factor; }
  void eliminate_for_step(double prior_weight, bool damps_branches);
  // Returns the largest change, or infinity without a change if the voltages would be implausible.
  double apply_step(std::span<const Complex> border_voltages);

  // Both require eliminate_undamped. The first has no damped or generic rows, so it serves only for a comparison.
  [[nodiscard]] BorderFactor build_numerical_factor() const;
  [[nodiscard]] BorderFactor build_factor() const;

 private:
  // In a local solution, which knows only that the border voltages are physically possible.
  static constexpr double kLocalBorderSigma = 0.2;

  enum class FirstIterate : std::uint8_t { kFlat, kRadialSweep, kMeasuredVoltages };
  struct Step {
    std::vector<Complex> voltages;
    double distance = 0;  // the largest change
    double angle = 0;     // the largest change of an angle
  };

  void find_missing_rows();
  [[nodiscard]] std::vector<double> compute_damped_rows() const;
  // Moves to a better point than the flat start, if there is a plausible one.
  FirstIterate set_first_iterate();
  // Tries the point of group_start.h in place of the damped steps. Returns false if it is too far from the solution.
  bool start_from_groups();
  bool take_damped_steps(FirstIterate first);
  // Returns the largest residual of a branch's sensor at the linearization point, in standard deviations.
  [[nodiscard]] double compute_flow_mismatch() const;
  void eliminate_blocks(Linearization linearization, double prior_weight, Damping damping);
  // Returns nothing if the new voltages would be implausible.
  [[nodiscard]] std::optional<Step> compute_step(std::span<const Complex> border_voltages) const;

  Problem problem_;
  Structure structure_;
  std::vector<Complex> start_voltages_;
  Blocks blocks_;
  Linearization linearization_ = Linearization::kExact;
  Elimination elimination_;
  bool has_missing_flows_ = false;  // or injections, also at sources
  bool has_unmeasured_injections_ = false;
};

}  // namespace gridse::estimation
