#include "estimation/level/blocks.h"

#include <numeric>
#include <ranges>

#include "estimation/level/frame_alignment.h"

namespace gridse::estimation {
namespace {

// The model is almost linear in magnitudes, so their steps may be this many times longer.
constexpr double kMagnitudeStepRatio = 10;
constexpr double kDownweightedConstraintSigma = 0.01;

// Returns `item` with each absent or inactive row reading zero, weighted by the voltage that it drops.
Measurement replace_unmeasured_rows(Measurement item, double voltage_weight) {
  const std::array is_measured{item.is_active() && item.weights[0] > 0, item.is_active() && item.weights[1] > 0};
  item.value = {is_measured[0] ? item.value.real() : 0, is_measured[1] ? item.value.imag() : 0};
  for (std::size_t row = 0; row < 2; ++row) {
    if (!is_measured[row]) item.weights[row] = voltage_weight * item.path_impedance;
  }
  return item;
}

// Ties the step of each bus to that of the first, which leaves common scaling and rotation free.
template <typename Buses>
void write_difference_rows(const Problem& problem, const Buses& buses, double weight, MatrixView<double> rows) {
  std::ranges::fill(rows.get_entries(), 0.0);
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    if (problem.bus_fragments[buses[0]] != problem.bus_fragments[buses[1 + (row / kUnknownsPerBus)]]) continue;
    const double row_weight = row % kUnknownsPerBus == 0 ? weight / kMagnitudeStepRatio : weight;
    rows[row][row % kUnknownsPerBus] = row_weight;
    rows[row][kUnknownsPerBus + row] = -row_weight;
  }
}

// Constraints are so heavy that they survive the weight. If the child has nothing else, they are what is wrong.
void downweight_rows(const ChildFactor& child, MatrixView<double> rows) {
  for (std::size_t index = 0; index < rows.row_count; ++index) {
    const std::span row(rows[index], rows.column_count);
    const double norm = std::sqrt(std::inner_product(row.begin(), row.end() - 1, row.begin(), 0.0));
    const double weight =
        child.factor->is_mostly_constraints() ? 1 / (1 + (kDownweightedConstraintSigma * norm)) : child.weight;
    for (double& entry : row) entry *= weight;
  }
}

// Appends a block with its difference rows, and returns its first `row_count` rows.
template <typename Buses>
MatrixView<double> append_block(const Problem& problem, const Buses& buses, std::size_t row_count, Damping damping,
                                MatrixList<double>& blocks) {
  const std::size_t extra_count =
      damping.difference_weight > 0 && !buses.empty() ? kUnknownsPerBus * (buses.size() - 1) : 0;
  const auto rows = blocks.append_matrix(row_count + extra_count, (kUnknownsPerBus * buses.size()) + 1);
  write_difference_rows(problem, buses, damping.difference_weight, {rows[row_count], extra_count, rows.column_count});
  return {rows.data, row_count, rows.column_count};
}

void reserve_blocks(const Problem& problem, const Partition& partition, Blocks& blocks) {
  blocks.is_active.assign(partition.get_child_block(problem.children.size()), 1);
  std::size_t entry_count = (6 * partition.junction_count) + (4 * partition.trunk_terms.size()) +
                            (2 * partition.trunk_measurements.size()) - (3 * partition.trunk_voltage_count);
  for (const ChildFactor& child : problem.children) entry_count += child.factor->rows.size();
  blocks.rows.clear();
  blocks.rows.reserve(blocks.is_active.size(), entry_count);
}

}  // namespace

void linearize_problem(const Problem& problem, const Partition& partition, Linearization linearization,
                       double prior_weight, Damping damping, Blocks& blocks) {
  const bool is_damped = damping.difference_weight > 0 || damping.injection_weight > 0;
  reserve_blocks(problem, partition, blocks);
  blocks.laterals.eliminate_laterals(problem, partition, linearization, prior_weight, blocks.rows);
  for (std::size_t block = partition.get_measurement_block(0);
       const TrunkMeasurement& entry : partition.trunk_measurements) {
    Measurement item = problem.measurements.items[entry.measurement];
    if (!is_damped) blocks.is_active[block] = item.is_active() ? 1 : 0;
    if (is_damped) item = replace_unmeasured_rows(item, item.is_unmeasured_injection() ? damping.injection_weight : 0);
    const auto terms = partition.get_terms(entry);
    const auto rows =
        append_block(problem, std::views::transform(terms, &Term::bus), item.get_row_count(), damping, blocks.rows);
    linearize_measurement(item, terms, problem.voltages, linearization, rows);
    if (block++ >= partition.get_junction_block(0)) {
      blocks.laterals.complete_junction(item, problem.voltages[terms[0].bus], linearization, rows);
    }
  }
  for (const ChildFactor& child : problem.children) {
    std::span<const double> variant;
    if (linearization == Linearization::kPolarFactors) variant = child.factor->polar_rows;
    if (is_damped) variant = child.factor->damped_rows;
    const auto rows = child.factor->get_rows(variant);
    const auto block = append_block(problem, child.buses, rows.row_count, damping, blocks.rows);
    FrameAlignment(*child.factor, child.buses, problem.voltages, linearization).linearize_factor(rows, block);
    if (child.weight < 1) downweight_rows(child, block);
  }
}

}  // namespace gridse::estimation
