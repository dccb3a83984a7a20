#include "estimation/level/blocks.h"

#include <numeric>

#include "estimation/level/frame_alignment.h"

namespace gridse::estimation {
namespace {

// The model is almost linear in magnitudes, so their steps may be this many times longer.
constexpr double kMagnitudeStepRatio = 10;
constexpr double kDownweightedConstraintSigma = 0.01;

// Appends to the last block two rows that tie the step of its bus at `position` to that of its first bus. They leave
// common scaling and rotation free.
void append_difference_rows(std::size_t position, double weight, MatrixList<double>& blocks) {
  const MatrixView<double> rows = blocks.append_zero_rows(kUnknownsPerBus);
  for (std::size_t row = 0; row < kUnknownsPerBus; ++row) {
    rows[row][row] = row == 0 ? weight / kMagnitudeStepRatio : weight;
    rows[row][(kUnknownsPerBus * position) + row] = -rows[row][row];
  }
}

std::vector<double> count_injections(const Problem& problem, const Partition& partition) {
  std::vector<double> counts(problem.bus_ids.size());
  for (const TrunkMeasurement& entry : partition.trunk_measurements) {
    if (problem.measurements.items[entry.measurement].is_injection()) ++counts[partition.get_terms(entry)[0].bus];
  }
  return counts;
}

// The injections at both ends of a branch would have equal rows, so those at one end carry the weight of both.
void damp_measurement(const Measurement& item, std::span<const Term> terms, std::span<const double> injection_counts,
                      double weight, MatrixList<double>& blocks) {
  for (std::size_t position = 1; position < terms.size(); ++position) {
    const double share =
        item.is_injection() ? injection_counts[terms[position].bus] / injection_counts[terms[0].bus] : 0;
    if (share == 0 || terms[0].bus < terms[position].bus)
      append_difference_rows(position, weight * std::sqrt(1 + share), blocks);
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

void reserve_blocks(const Problem& problem, const Partition& partition, Blocks& blocks) {
  blocks.is_active.assign(partition.get_child_block(problem.children.size()), 1);
  std::size_t entry_count = (6 * partition.trunk_buses.size()) + (4 * partition.trunk_terms.size()) +
                            (2 * partition.trunk_measurements.size());
  for (const ChildFactor& child : problem.children) entry_count += child.factor->rows.size();
  blocks.rows.clear();
  blocks.rows.reserve(blocks.is_active.size(), entry_count);
}

void append_measurements(const Problem& problem, const Partition& partition, Linearization linearization,
                         Damping damping, Blocks& blocks) {
  std::vector<double> injection_counts;
  if (damping.difference_weight > 0) injection_counts = count_injections(problem, partition);
  for (std::size_t block = partition.get_measurement_block(0);
       const TrunkMeasurement& entry : partition.trunk_measurements) {
    Measurement item = problem.measurements.items[entry.measurement];
    if (damping.is_enabled()) {
      item = replace_unmeasured_rows(item, damping.injection_weight);
    } else {
      blocks.is_active[block] = item.is_active() ? 1 : 0;
    }
    const auto terms = partition.get_terms(entry);
    const auto rows = blocks.rows.append_matrix(2, (kUnknownsPerBus * terms.size()) + 1);
    linearize_measurement(item, terms, problem.voltages, linearization, rows);
    if (block++ >= partition.get_junction_block(0)) {
      blocks.laterals.complete_junction(item, problem.voltages[terms[0].bus], linearization, rows);
    }
    if (damping.difference_weight > 0)
      damp_measurement(item, terms, injection_counts, damping.difference_weight, blocks.rows);
  }
}

void append_child(const Problem& problem, const ChildFactor& child, Linearization linearization, Damping damping,
                  MatrixList<double>& blocks) {
  std::span<const double> variant;
  if (linearization == Linearization::kPolarFactors) variant = child.factor->polar_rows;
  if (damping.is_enabled()) variant = child.factor->damped_rows;
  const auto rows = child.factor->get_rows(variant);
  const auto block = blocks.append_matrix(rows.row_count, rows.column_count);
  FrameAlignment(*child.factor, child.buses, problem.voltages, linearization).linearize_factor(rows, block);
  if (child.weight < 1) downweight_rows(child, block);
  for (std::size_t position = 1; position < child.buses.size() && damping.difference_weight > 0; ++position) {
    if (problem.bus_fragments[child.buses[0]] != problem.bus_fragments[child.buses[position]]) continue;
    append_difference_rows(position, damping.difference_weight, blocks);
  }
}

}  // namespace

void linearize_problem(const Problem& problem, const Partition& partition, Linearization linearization,
                       double prior_weight, Damping damping, Blocks& blocks) {
  reserve_blocks(problem, partition, blocks);
  blocks.laterals.eliminate_laterals(problem, partition, linearization,
                                     {prior_weight, std::max(damping.injection_weight, 1 / kLateralInjectionSigma)},
                                     blocks.rows);
  append_measurements(problem, partition, linearization, damping, blocks);
  for (const ChildFactor& child : problem.children) append_child(problem, child, linearization, damping, blocks.rows);
}

}  // namespace gridse::estimation
