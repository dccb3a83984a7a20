#include "estimation/level/structure.h"

#include <utility>

namespace gridse::estimation {
namespace {

// The low bits of a word in a signature hold what a reading can change.
constexpr unsigned kStateBitCount = 6;

// Returns all that defer_measurements, Partition and analyze_rank read, except the terms.
[[gnu::flatten]] ScratchVector<std::uint64_t> compute_signature(const Problem& problem) {
  const std::vector<Measurement>& items = problem.measurements.items;
  ScratchVector<std::uint64_t> words;
  words.reserve(1 + problem.bus_ids.size() + items.size() + (128 * problem.children.size()));
  const auto append_pair = [&](std::uint64_t first, std::uint64_t second) { words.push_back((first << 32U) | second); };
  append_pair(problem.bus_ids.size(), items.size());
  for (std::size_t bus = 0; bus < problem.bus_ids.size(); ++bus)
    append_pair(problem.bus_fragments[bus], problem.is_border[bus] ? 1 : 0);
  for (const Measurement& item : items) {
    const unsigned flags = (is_lateral_measurement(item) ? 1U << kStateBitCount : 0U) |
                           (item.needs_substation ? 4U : 0U) | (item.weights[0] > 0 ? 2U : 0U) |
                           (item.weights[1] > 0 ? 1U : 0U);
    append_pair(item.first_term, (item.term_count << (kStateBitCount + 4U)) |
                                     (static_cast<unsigned>(item.kind) << (kStateBitCount + 1U)) |
                                     (static_cast<unsigned>(item.state) << 3U) | flags);
  }
  for (const ChildFactor& child : problem.children) {
    const BorderFactor& factor = *child.factor;
    append_pair(child.buses.size(), (2 * factor.generic_rows.size()) + (factor.has_full_rank ? 1 : 0));
    for (std::size_t bus = 0; bus < child.buses.size(); ++bus) {
      const Part& part = factor.parts[factor.bus_parts[bus]];
      const Part& fragment = factor.fragments[factor.bus_fragments[bus]];
      words.push_back(child.buses[bus]);
      append_pair(factor.bus_parts[bus], factor.bus_fragments[bus]);
      append_pair(part.magnitude_count, fragment.magnitude_count);
      append_pair(part.angle_count, fragment.angle_count);
      append_pair(part.reading_count, fragment.reading_count);
    }
    for (const Residue entry : factor.generic_rows) words.push_back(entry.value);
  }
  return words;
}

void copy_layout(const Problem& source, Problem& target) {
  target.is_border = source.is_border;
  target.bus_parts = source.bus_parts;
  target.parts = source.parts;
  target.fragments = source.fragments;
}

// Zeroing the columns of determined buses keeps the null space, and saves most of the elimination.
void append_generic_block(const ChildFactor& child, const std::vector<bool>& is_determined,
                          MatrixList<Residue>& blocks) {
  const std::vector<Residue>& entries = child.factor->generic_rows;
  const std::size_t size = child.factor->get_unknown_count();
  const auto rows = blocks.append_matrix(child.factor->has_full_rank || size == 0 ? size : entries.size() / size, size);
  std::ranges::fill(rows.get_entries(), Residue{});
  for (std::size_t column = 0; column < size; ++column) {
    if (child.factor->has_full_rank) rows[column][column] = {1};
    if (is_determined[child.buses[column / kUnknownsPerBus]]) continue;
    for (std::size_t row = 0; row < rows.row_count; ++row) rows[row][column] = entries[(row * size) + column];
  }
}

// Without load, a lateral has the voltage of its junction's bus.
void append_bus_blocks(const Problem& problem, const Partition& partition, MatrixList<Residue>& blocks) {
  const std::vector<Measurement>& items = problem.measurements.items;
  std::vector<std::array<bool, kUnknownsPerBus>> is_measured(partition.trunk_buses.size());
  for (const VoltageReading& reading : partition.voltages) {
    is_measured[partition.trunk_indices[reading.get_bus()]][reading.unknown % kUnknownsPerBus] |=
        items[reading.measurement].is_active();
  }
  for (const auto& [index, node, terms] : partition.lateral_flows) {
    is_measured[partition.trunk_indices[terms[0].bus]][1] |=
        items[index].kind == MeasurementKind::kGlobalCurrent && items[index].is_active();
  }
  for (const auto& unknowns : is_measured) {
    blocks.append_matrix(0, kUnknownsPerBus);
    for (std::size_t part = 0; part < kUnknownsPerBus; ++part) {
      if (unknowns[part]) blocks.append_zero_rows(1)[0][part] = {1};
    }
  }
}

RankAnalysis analyze_rank(const Problem& problem, const Partition& partition, const EliminationTree& tree) {
  thread_local MatrixList<Residue> blocks;
  blocks.clear();
  append_bus_blocks(problem, partition, blocks);
  for (const TrunkMeasurement& entry : partition.trunk_measurements) {
    const Measurement& item = problem.measurements.items[entry.measurement];
    const bool has_rows = item.is_active() && (entry.term_count > 1 || item.term_count == 1);
    const auto rows = blocks.append_matrix(has_rows ? item.get_row_count() : 0, kUnknownsPerBus * entry.term_count);
    if (has_rows) write_generic_rows(item, partition.get_terms(entry), rows);
  }
  std::vector<bool> is_determined(problem.bus_ids.size());
  for (const ChildFactor& child : problem.children) {
    for (const Index bus : child.buses) is_determined[bus] = is_determined[bus] || child.factor->has_full_rank;
  }
  for (const ChildFactor& child : problem.children) append_generic_block(child, is_determined, blocks);
  RankAnalysis analysis;
  analysis.eliminate_interior(tree, blocks);
  return analysis;
}

}  // namespace

SymbolicAnalysis::SymbolicAnalysis(const Problem& problem, UnmeasuredInjections unmeasured,
                                   const SymbolicAnalysis* previous)
    : partition(problem, unmeasured) {
  SparsityPattern pattern = partition.build_pattern(problem);
  const bool has_same_pattern = previous != nullptr && previous->tree->pattern == pattern;
  tree = has_same_pattern ? previous->tree : std::make_shared<EliminationTree>(std::move(pattern));
}

std::shared_ptr<const SymbolicAnalysis> LazyAnalysis::get_exact_analysis(const Problem& problem,
                                                                         const SymbolicAnalysis& symbolic) {
  std::call_once(exact_once_, [&] {
    exact_ = std::make_shared<SymbolicAnalysis>(problem, UnmeasuredInjections::kInTrunk, &symbolic);
  });
  return exact_;
}

const RankAnalysis& LazyAnalysis::get_rank_analysis(const Problem& problem, const SymbolicAnalysis& symbolic) {
  std::call_once(rank_once_, [&] { rank_ = analyze_rank(problem, symbolic.partition, *symbolic.tree); });
  return rank_;
}

void StructureCache::update_entry(Problem& problem, bool has_same_measurements) {
  defer_measurements(problem);
  const bool has_same_partition =
      has_same_measurements && problem.children.empty() && problem.is_border == layout_.is_border;
  copy_layout(problem, layout_);
  inactive_measurements_.clear();
  for (Index index = 0; const Measurement& item : problem.measurements.items) {
    if (!item.is_active()) inactive_measurements_.emplace_back(index, item.state);
    ++index;
  }
  if (!has_same_measurements)
    structure_.sweep = std::make_shared<std::optional<RadialSweep>>(RadialSweep::create_sweep(problem));
  if (!has_same_partition)
    structure_.symbolic =
        std::make_shared<SymbolicAnalysis>(problem, UnmeasuredInjections::kInLaterals, structure_.symbolic.get());
  structure_.lazy = std::make_shared<LazyAnalysis>();
}

Structure StructureCache::analyze_problem(Problem& problem) {
  ScratchVector<std::uint64_t> signature = compute_signature(problem);
  const auto& terms = problem.measurements.terms;
  const std::scoped_lock lock(mutex_);
  const bool has_same_terms = terms == terms_ || (terms && terms_ && *terms == *terms_);
  if (std::ranges::equal(signature, signature_) && has_same_terms) {
    copy_layout(layout_, problem);
    for (const auto& [index, state] : inactive_measurements_) problem.measurements.items[index].state = state;
  } else {
    const auto remove_state = [](std::uint64_t word) { return word >> kStateBitCount; };
    update_entry(problem, has_same_terms && std::ranges::equal(signature, signature_, {}, remove_state, remove_state));
    signature_.assign(signature.begin(), signature.end());
    terms_ = terms;
  }
  return structure_;
}

}  // namespace gridse::estimation
