#include "estimation/level/observability.h"

#include <ranges>

namespace gridse::estimation {
namespace {

enum class Draw : std::uint32_t { kImpedance, kCurrent, kNullVector };

std::array<Residue, 2> draw_pair(const Variable& variable, Draw draw) {
  const std::uint32_t salt = (8 * variable.get_kind_code()) + (2 * static_cast<std::uint32_t>(draw));
  return {Residue::draw_generic(variable.id, salt), Residue::draw_generic(variable.id, salt + 1)};
}

bool is_measured(const Row& row, int component) {
  // The angles between the phases of a source complete its angle reference.
  if (row.kind == RowKind::kUnbalance) return component == 1 && row.total_variance[1] < square(kFreeUnbalance);
  if (row.kind >= RowKind::kBoundary) return row.kind == RowKind::kDrop;
  // A magnitude leaves the direction of a current open.
  return row.kind != RowKind::kCurrentMagnitude && row.is_delivered(component) && !row.is_rejected() &&
         !row.is_weightless();
}

bool has_several_parents(const Row& row) { return row.kind == RowKind::kDrop && row.coupling_count > row.mutual_count; }

Residue to_residue(int value) {
  const Residue magnitude{static_cast<std::uint64_t>(std::abs(value))};
  return value < 0 ? -magnitude : magnitude;
}

// Returns both parts of a term's coefficient, as in a Share.
std::array<Residue, 2> get_coefficient(const Problem& problem, const Row& row, std::size_t index) {
  const Term& term = problem.get_all_terms(row)[index];
  if (row.kind == RowKind::kDrop && index == 2) return draw_pair(problem.variables[term.variable], Draw::kImpedance);
  return {to_residue(term.share.real), to_residue(term.share.imaginary)};
}

std::vector<RankAnalysis::Entry>& get_empty_row() {
  thread_local std::vector<RankAnalysis::Entry> entries;
  entries.clear();
  return entries;
}

}  // namespace

void Observability::number_variables(const Problem& problem, const Partition& partition) {
  positions_.assign(problem.variables.size(), kNoIndex);
  ordered_variables_.reserve(2 * partition.trunk_variables.size());
  const auto append_variable = [&](Index variable) {
    positions_[variable] = ordered_variables_.size();
    ordered_variables_.push_back(variable);
  };
  std::vector<bool> carries_current(problem.variables.size());  // by voltage
  const auto conductors = partition.laterals.get_inner_conductors();
  for (const LateralConductor& conductor : conductors) {
    const Row& balance = problem.rows[conductor.balance_row];
    const Row& drop = problem.rows[conductor.drop_row];
    const bool has_current =
        carries_current[conductor.voltage] || drop.is_neutral || !is_measured(balance, 0) || !is_measured(balance, 1);
    if (has_current || has_several_parents(drop)) append_variable(conductor.voltage);
    if (!has_current) continue;
    append_variable(conductor.current);
    for (const Term& term : problem.get_all_terms(drop)) carries_current[term.variable] = true;
  }
  for (const Front& front : partition.tree->fronts) {
    for (const FrontMember& member : partition.tree->get_members(front).first(front.pivot_count)) {
      const bool is_auxiliary = member.variable >= partition.trunk_variables.size();
      if (!is_auxiliary) append_variable(partition.trunk_variables[member.variable]);
    }
  }
  std::ranges::for_each(partition.get_columns(), append_variable);
  for (const LateralConductor& conductor : std::views::reverse(conductors)) {
    if (positions_[conductor.voltage] != kNoIndex) continue;
    positions_[conductor.voltage] =
        positions_[problem.get_terms(problem.rows[conductor.drop_row])[1 - conductor.own_term].variable];
  }
}

bool Observability::adds_information(const Row& row, Index voltage, int component) const {
  return is_measured(row, component) &&
         (row.kind != RowKind::kVoltage ||
          !analysis_.is_determined((kUnknownsPerVariable * positions_[voltage]) + component));
}

void Observability::add_row(const Problem& problem, const Row& row) {
  const auto terms = problem.get_all_terms(row);
  for (int component = 0; component < 2; ++component) {
    if (!adds_information(row, terms[0].variable, component)) continue;
    std::vector<RankAnalysis::Entry>& entries = get_empty_row();
    const auto add_entry = [&](const Term& term, int part, Residue value) {
      const Index position = positions_[term.variable];
      if (position != kNoIndex && !value.is_zero())
        entries.push_back({static_cast<Index>((kUnknownsPerVariable * position) + part), value});
    };
    if (row.kind == RowKind::kVoltage || row.is_neutral) {
      add_entry(terms[row.kind == RowKind::kDrop ? 2 : 0], component, {1});
    } else {
      for (std::size_t index = 0; index < terms.size(); ++index) {
        const auto [real, imaginary] = get_coefficient(problem, row, index);
        add_entry(terms[index], component, real);
        add_entry(terms[index], 1 - component, component == 0 ? -(imaginary + imaginary + imaginary) : imaginary);
      }
    }
    // A global current turns with the voltages.
    if (row.kind == RowKind::kGlobalCurrent) {
      const Term& current = problem.get_terms(row).back();
      add_entry(
          terms[0], 1,
          to_residue(current.share.real) * draw_pair(problem.variables[current.variable], Draw::kCurrent)[component]);
    }
    analysis_.add_row(entries);
  }
}

void Observability::add_child(const Child& child) {
  const std::span matrix(child.factor->generic_matrix);
  for (std::size_t offset = 0; offset < matrix.size();) {
    std::vector<RankAnalysis::Entry>& entries = get_empty_row();
    for (const Index variable : child.get_columns()) {
      for (Index part = 0; part < kUnknownsPerVariable; ++part) {
        if (const Residue value = matrix[offset++]; !value.is_zero())
          entries.push_back({static_cast<Index>((kUnknownsPerVariable * positions_[variable]) + part), value});
      }
    }
    analysis_.add_row(entries);
  }
}

Observability::Observability(const Problem& problem, const Partition& partition) {
  number_variables(problem, partition);
  analysis_ = RankAnalysis(kUnknownsPerVariable * ordered_variables_.size());
  for (const Index reference : problem.references) {
    std::vector<RankAnalysis::Entry>& entries = get_empty_row();
    if (reference != kNoIndex)
      entries.push_back({static_cast<Index>((kUnknownsPerVariable * positions_[reference]) + 1), {1}});
    analysis_.add_row(entries);
  }
  // Most rows of a factor have one entry, and shorten the later rows.
  for (const Child& child : problem.children) add_child(child);
  const auto has_position = [&](const Term& term) { return positions_[term.variable] != kNoIndex; };
  for (const Row& row : problem.rows) {
    if (row.is_deferred) continue;
    if (row.is_observation() || row.is_neutral || has_several_parents(row) ||
        std::ranges::any_of(problem.get_terms(row).subspan(row.kind == RowKind::kDrop ? 2 : 1), has_position))
      add_row(problem, row);
  }
}

void Observability::extend_null_vector(const Problem& problem, const Partition& partition,
                                       std::span<VariableSolution> variables) const {
  const std::size_t interior_count = ordered_variables_.size() - partition.get_columns().size();
  std::vector<Residue> values(kUnknownsPerVariable * ordered_variables_.size());
  for (std::size_t position = 0; const Index variable : ordered_variables_) {
    std::ranges::copy(position < interior_count ? draw_pair(problem.variables[variable], Draw::kNullVector)
                                                : variables[variable].null_entries,
                      &values[kUnknownsPerVariable * position]);
    ++position;
  }
  analysis_.extend_null_vector(values, kUnknownsPerVariable * partition.get_columns().size());
  for (std::size_t variable = 0; variable < variables.size(); ++variable) {
    if (positions_[variable] != kNoIndex)
      std::copy_n(&values[kUnknownsPerVariable * positions_[variable]], kUnknownsPerVariable,
                  variables[variable].null_entries.begin());
  }
}

}  // namespace gridse::estimation
