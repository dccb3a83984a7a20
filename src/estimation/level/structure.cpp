#include "estimation/level/structure.h"

namespace gridse::estimation {
namespace {

SparsityPattern build_pattern(const Problem& problem) {
  SparsityPattern pattern{.bus_count = static_cast<Index>(problem.bus_ids.size())};
  for (const Measurement& item : problem.measurements.items) {
    for (const Term& term : problem.measurements.get_terms(item)) pattern.block_buses.append_index(term.bus);
    pattern.block_buses.finish_list();
  }
  for (const ChildFactor& child : problem.children) pattern.block_buses.append_list(child.buses);
  for (Index bus = 0; bus < pattern.bus_count; ++bus) {
    if (problem.is_border[bus]) pattern.border.push_back(bus);
  }
  return pattern;
}

// Returns all that defer_measurements, build_pattern and analyze_rank read, except the terms.
std::vector<std::uint64_t> compute_signature(const Problem& problem) {
  const std::vector<Measurement>& items = problem.measurements.items;
  std::vector<std::uint64_t> words;
  words.reserve(1 + problem.bus_ids.size() + items.size() + (128 * problem.children.size()));
  const auto append_pair = [&](std::uint64_t first, std::uint64_t second) { words.push_back((first << 32U) | second); };
  append_pair(problem.bus_ids.size(), items.size());
  for (std::size_t bus = 0; bus < problem.bus_ids.size(); ++bus)
    append_pair(problem.bus_fragments[bus], problem.is_border[bus] ? 1 : 0);
  for (const Measurement& item : items) {
    const unsigned flags =
        (item.needs_substation ? 4U : 0U) | (item.weights[0] > 0 ? 2U : 0U) | (item.weights[1] > 0 ? 1U : 0U);
    append_pair(item.first_term, (item.term_count << 9U) | (static_cast<unsigned>(item.kind) << 6U) |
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

RankAnalysis analyze_rank(const Problem& problem, const EliminationTree& tree) {
  thread_local MatrixList<Residue> blocks;
  blocks.clear();
  for (const Measurement& item : problem.measurements.items) {
    const auto rows =
        blocks.append_matrix(item.is_active() ? item.get_row_count() : 0, kUnknownsPerBus * item.term_count);
    if (item.is_active()) write_generic_rows(item, problem.measurements.get_terms(item), rows);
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

const RankAnalysis& LazyRankAnalysis::get_analysis(const Problem& problem, const EliminationTree& tree) {
  std::call_once(once_, [&] { analysis_ = analyze_rank(problem, tree); });
  return analysis_;
}

void StructureCache::update_entry(Problem& problem, bool has_same_terms) {
  defer_measurements(problem);
  copy_layout(problem, layout_);
  inactive_measurements_.clear();
  for (Index index = 0; const Measurement& item : problem.measurements.items) {
    if (!item.is_active()) inactive_measurements_.emplace_back(index, item.state);
    ++index;
  }
  SparsityPattern pattern = build_pattern(problem);
  const bool has_same_pattern = structure_.tree && structure_.tree->pattern == pattern;
  if (!has_same_pattern || !has_same_terms)
    structure_.sweep = std::make_shared<std::optional<RadialSweep>>(RadialSweep::create_sweep(problem));
  if (!has_same_pattern) structure_.tree = std::make_shared<EliminationTree>(std::move(pattern));
  structure_.rank_analysis = std::make_shared<LazyRankAnalysis>();
}

Structure StructureCache::analyze_problem(Problem& problem) {
  std::vector<std::uint64_t> signature = compute_signature(problem);
  const auto& terms = problem.measurements.terms;
  const std::scoped_lock lock(mutex_);
  const bool has_same_terms = terms == terms_ || (terms && terms_ && *terms == *terms_);
  if (signature == signature_ && has_same_terms) {
    copy_layout(layout_, problem);
    for (const auto& [index, state] : inactive_measurements_) problem.measurements.items[index].state = state;
  } else {
    update_entry(problem, has_same_terms);
    signature_ = std::move(signature);
    terms_ = terms;
  }
  return structure_;
}

}  // namespace gridse::estimation
