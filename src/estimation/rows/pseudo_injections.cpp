#include "estimation/rows/pseudo_injections.h"

#include <boost/container/small_vector.hpp>

#include "estimation/error_model/faults.h"

namespace gridse::estimation {
namespace {

// The relative standard deviation of a branch's losses, which are computed at 1 pu.
constexpr double kLossSigma = 0.3;

// What a subtree injects into its parent. `variance` is the mean of those of P and Q.
struct PowerSum {
  Complex mean;
  double variance = 0;
  double loss_sigma = 0;

  [[nodiscard]] double compute_total_variance() const { return variance + square(loss_sigma); }

  void add_child(const PowerSum& child, Complex impedance) {
    const Complex losses = impedance * compute_squared_magnitude(child.mean);
    mean += child.mean - losses;
    variance += child.variance;
    loss_sigma += child.loss_sigma + (kLossSigma * compute_magnitude(losses));
  }
};

struct FlowReading {
  const Row* row = nullptr;
  bool is_at_lower_end = false;
  bool is_pseudo = false;

  // Returns the reading minus `power`. A missing component has no error, and a magnitude has the direction of `power`.
  [[nodiscard]] Complex compute_error(Complex power) const {
    if (row->kind >= RowKind::kGlobalCurrent)
      return (normalize(power) * compute_magnitude(to_complex(row->value))) - power;
    const Vector2 error = (is_at_lower_end ? row->value : -row->value) - to_vector(power);
    return to_complex(row->variance < kInfinity ? error : Vector2{});
  }

  // A current is compared with a power as if the voltage were 1 pu.
  [[nodiscard]] double compute_variance() const {
    return std::min(row->variance[0], row->variance[1]) +
           (row->kind == RowKind::kPower ? 0 : square(kVoltageLevelSigma) * sum_entries(row->value * row->value));
  }
};

struct Subtree {
  PowerSum injections;
  // The same, corrected by the accepted flows inside it.
  PowerSum power;
  // The sum of the sizes of its pseudo injections that are not beyond an accepted flow.
  double pseudo_size = 0;
  // What each of those gets as a further variance, per unit of its size.
  Vector2 variance_per_size{};
  // The inverse of the variance with which the flow that widens them was compared, or 0.
  double test_weight = 0;
  boost::container::small_vector<FlowReading, 1> flows;  // of the branch to its parent
  bool has_neighbor = false;
  bool has_accepted_flow = false;
};

struct PseudoInjection {
  Row* row = nullptr;
  Index vertex = 0;
  double size = 0;
};

bool is_significant(double error, double variance) { return error > 0 && square(error) > kPseudoChiSquare * variance; }

std::vector<PseudoInjection> collect_rows(const FeederModel& model, std::span<const grid::Reading> feeder_readings,
                                          std::span<Problem> problems, std::span<Subtree> subtrees) {
  std::vector<PseudoInjection> pseudo_injections;
  for (std::size_t zone = 0; zone < problems.size(); ++zone) {
    const auto readings = model.select_readings(feeder_readings, zone);
    for (Row* next = problems[zone].rows.data(); const RowSource& source : model.circuits[zone].rows) {
      Row& row = *next++;
      const Index vertex = model.tree.bus_vertices[zone][source.bus];
      const bool is_pseudo = source.sensor != kNoIndex && readings[source.sensor].origin == grid::Origin::kPseudo &&
                             (row.is_delivered(0) || row.is_delivered(1));
      if (row.kind == RowKind::kInjection) {
        Subtree& subtree = subtrees[vertex];
        subtree.injections.mean += problems[zone].compute_nominal_injection(row);
        subtree.injections.variance += sum_entries(row.total_variance) / 2;
        subtree.power = subtree.injections;
        if (!is_pseudo) continue;
        const double size =
            std::max(compute_magnitude(source.specified_power), compute_magnitude(to_complex(row.value)));
        subtree.pseudo_size += pseudo_injections.emplace_back(&row, vertex, size).size;
      } else if (row.is_flow() && !row.is_weightless() && source.branch != kNoIndex &&
                 compute_magnitude(to_complex(row.value)) < kHighestLoading * row.capacity) {
        if (const Index lower = model.tree.branch_vertices[zone][source.branch]; lower != kNoIndex)
          subtrees[lower].flows.push_back({&row, lower == vertex, is_pseudo});
      }
    }
  }
  return pseudo_injections;
}

void sum_injections(const FeederTree& tree, std::span<Subtree> subtrees) {
  for (std::size_t index = subtrees.size(); index-- > 0;) {
    const FeederTree::Vertex& vertex = tree.vertices[index];
    if (vertex.parent == kNoIndex) continue;
    Subtree& subtree = subtrees[index];
    subtree.has_neighbor |= !vertex.is_owned;
    // Such a flow is not the sum of the injections beyond it.
    if (subtree.has_neighbor || vertex.is_in_loop) subtree.flows.clear();
    subtrees[vertex.parent].injections.add_child(subtree.injections, vertex.impedance);
    subtrees[vertex.parent].has_neighbor |= subtree.has_neighbor;
  }
}

// Whether another measured or held flow, at or above `vertex`, would show the error of `flow` and does not.
bool is_refuted(const FeederTree& tree, std::span<const Subtree> subtrees, Index vertex, const FlowReading& flow) {
  const PowerSum& inner = subtrees[vertex].injections;
  const Complex error = flow.compute_error(inner.mean);
  for (; vertex != kNoIndex; vertex = tree.vertices[vertex].parent) {
    const PowerSum& outer = subtrees[vertex].injections;
    for (const FlowReading& other : subtrees[vertex].flows) {
      const double distance = compute_magnitude(other.compute_error(outer.mean + error));
      const double variance =
          outer.compute_total_variance() - inner.variance + flow.compute_variance() + other.compute_variance();
      if (!other.is_pseudo && is_significant(distance, variance) &&
          distance > compute_magnitude(other.compute_error(outer.mean)))
        return true;
    }
  }
  return false;
}

// A reading that shows no higher loading is left to the fault tests, whose error bars cover its rejection.
void apply_flow(const FeederTree& tree, std::span<Subtree> subtrees, Index vertex, const FlowReading& flow) {
  Subtree& subtree = subtrees[vertex];
  PowerSum& power = subtree.power;
  const Complex error = flow.compute_error(power.mean);
  const double variance = power.compute_total_variance() + flow.compute_variance();
  if (is_significant(compute_magnitude(power.mean + error) - compute_magnitude(power.mean), variance)) {
    // An export from a subtree that should import can be an unreported transfer, which only rejected flows reveal.
    const bool is_unexpected_export = power.mean.real() < 0 && (power.mean + error).real() > 0;
    if (is_unexpected_export || !(compute_magnitude(error) < kArbitraryLoadRatio * subtree.pseudo_size) ||
        is_refuted(tree, subtrees, vertex, flow))
      return;
    subtree.variance_per_size += to_vector(error) * to_vector(error) / subtree.pseudo_size;
    if (!flow.is_pseudo) subtree.test_weight = 1 / variance;
    power.variance += compute_squared_magnitude(error);
  } else if (is_significant(compute_magnitude(error), variance)) {
    return;
  }
  if (flow.is_pseudo) return;
  const double gain = power.compute_total_variance() / (power.compute_total_variance() + flow.compute_variance());
  power = {power.mean + (gain * error), gain * flow.compute_variance()};
  subtree.has_accepted_flow = true;
}

// A widened row has no residual left, so the common tolerances would be learned without their largest errors. Returns
// the scores of an error of kVisibleSigmaCount standard deviations in its place.
Evidence score_widened_rows(std::span<const PseudoInjection> injections, std::span<const Subtree> subtrees) {
  Evidence evidence;
  for (const grid::Tolerance tolerance : {grid::Tolerance::kCommonLoad, grid::Tolerance::kCommonGeneration}) {
    double sum = 0;
    double square_sum = 0;
    for (const auto& [row, vertex, size] : injections) {
      if (row->error_classes[1] != tolerance) continue;
      sum += row->error_sizes[1] * subtrees[vertex].test_weight;
      square_sum += square(row->error_sizes[1] * subtrees[vertex].test_weight);
    }
    evidence.add_zone(tolerance, square(kVisibleSigmaCount) * sum, 2 * sum, 2 * square_sum);
  }
  return evidence;
}

}  // namespace

Evidence widen_pseudo_injections(const FeederModel& model, std::span<const grid::Reading> readings,
                                 std::span<Problem> problems) {
  if (std::ranges::count(readings, grid::Origin::kPseudo, &grid::Reading::origin) == 0) return {};
  const FeederTree& tree = model.tree;
  std::vector<Subtree> subtrees(tree.vertices.size());
  const std::vector<PseudoInjection> pseudo_injections = collect_rows(model, readings, problems, subtrees);
  sum_injections(tree, subtrees);
  for (Index index = subtrees.size(); index-- > 0;) {
    const FeederTree::Vertex& vertex = tree.vertices[index];
    if (vertex.parent == kNoIndex) continue;
    const Subtree& subtree = subtrees[index];
    for (const FlowReading& flow : subtree.flows) apply_flow(tree, subtrees, index, flow);
    subtrees[vertex.parent].power.add_child(subtree.power, vertex.impedance);
    if (!subtree.has_accepted_flow) subtrees[vertex.parent].pseudo_size += subtree.pseudo_size;
  }
  for (Index index = 0; index < subtrees.size(); ++index) {
    const Index parent = tree.vertices[index].parent;
    if (parent == kNoIndex || subtrees[index].has_accepted_flow) continue;
    subtrees[index].variance_per_size += subtrees[parent].variance_per_size;
    subtrees[index].test_weight = subtrees[parent].test_weight;
  }
  for (const auto& [row, vertex, size] : pseudo_injections) {
    row->variance += size * subtrees[vertex].variance_per_size;
    reset_row(*row);
  }
  return score_widened_rows(pseudo_injections, subtrees);
}

}  // namespace gridse::estimation
