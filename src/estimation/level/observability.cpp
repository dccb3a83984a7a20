#include "estimation/level/observability.h"

#include <ranges>

#include "estimation/linear/scratch.h"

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

RankAnalysis::Entry* reserve_row(std::size_t entry_count) {
  thread_local Buffer<RankAnalysis::Entry> entries;
  return reserve_entries(entries, entry_count);
}

}  // namespace

void Observability::number_variables(const Problem& problem, const Partition& partition) {
  positions_.assign(problem.variables.size(), kNoIndex);
  ordered_variables_.reserve(2 * partition.trunk_variables.size());
  const auto append_variable = [&](Index variable) {
    positions_[variable] = ordered_variables_.size();
    ordered_variables_.push_back(variable);
  };
  ScratchVector<std::uint8_t> carries_current(problem.variables.size());  // by voltage
  const auto conductors = partition.laterals.get_inner_conductors();
  for (const LateralConductor& conductor : conductors) {
    const Row& balance = problem.rows[conductor.balance_row];
    const Row& drop = problem.rows[conductor.drop_row];
    const bool has_current = carries_current[conductor.voltage] != 0 || drop.is_neutral || balance.is_neutral ||
                             !is_measured(balance, 0) || !is_measured(balance, 1);
    if (has_current || has_several_parents(drop)) append_variable(conductor.voltage);
    if (!has_current) continue;
    append_variable(conductor.current);
    for (const Term& term : problem.get_all_terms(drop)) carries_current[term.variable] = 1;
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

// For a voltage reading, or a row of a neutral. Each component has one unknown.
void Observability::add_direct_row(const Problem& problem, const Row& row) {
  const Index position = positions_[problem.get_terms(row)[row.kind == RowKind::kDrop ? 2 : 0].variable];
  for (int component = 0; component < 2 && position != kNoIndex; ++component) {
    if (is_measured(row, component)) analysis_.determine_column((kUnknownsPerVariable * position) + component);
  }
}

void Observability::add_row(const Problem& problem, const Row& row) {
  if (row.kind == RowKind::kVoltage || row.is_neutral) return add_direct_row(problem, row);
  const auto terms = problem.get_all_terms(row);
  const auto get_column = [&](const Term& term, Index part) { return (2 * positions_[term.variable]) + part; };
  // Of both components.
  const std::size_t size = (2 * terms.size()) + 1;
  RankAnalysis::Entry* const first = reserve_row(2 * size);
  std::array ends{first, first + size};
  for (const Term& term : terms) {
    const bool is_impedance = row.kind == RowKind::kDrop && &term == &terms[2];
    if (positions_[term.variable] == kNoIndex || (!is_impedance && term.share.real == 0 && term.share.imaginary == 0) ||
        (analysis_.is_determined(get_column(term, 0)) && analysis_.is_determined(get_column(term, 1))))
      continue;
    const auto [real, imaginary] = is_impedance
                                       ? draw_pair(problem.variables[term.variable], Draw::kImpedance)
                                       : std::array{to_residue(term.share.real), to_residue(term.share.imaginary)};
    *ends[0]++ = {get_column(term, 0), real};
    *ends[1]++ = {get_column(term, 1), real};
    if (imaginary.is_zero()) continue;
    *ends[0]++ = {get_column(term, 1), -(imaginary + imaginary + imaginary)};
    *ends[1]++ = {get_column(term, 0), imaginary};
  }
  for (int component = 0; component < 2; ++component) {
    if (!is_measured(row, component)) continue;
    // A global current turns with the voltages.
    if (row.kind == RowKind::kGlobalCurrent && positions_[terms[0].variable] != kNoIndex) {
      const Term& current = problem.get_terms(row).back();
      *ends[component]++ = {
          get_column(terms[0], 1),
          to_residue(current.share.real) * draw_pair(problem.variables[current.variable], Draw::kCurrent)[component]};
    }
    const std::span entries(first + (component * size), ends[component]);
    if (entries.size() == 1 && !entries[0].value.is_zero()) {
      analysis_.determine_column(entries[0].column);
    } else if (!entries.empty()) {
      analysis_.add_row(entries);
    }
  }
}

void Observability::add_child(const Child& child) {
  const std::span matrix(child.factor->generic_matrix);
  RankAnalysis::Entry* const first = reserve_row(child.factor->get_unknown_count() + 1);
  for (std::size_t offset = 0; offset < matrix.size();) {
    RankAnalysis::Entry* end = first;
    for (const Index variable : child.get_columns()) {
      for (Index part = 0; part < kUnknownsPerVariable; ++part) {
        *end = {static_cast<Index>((kUnknownsPerVariable * positions_[variable]) + part), matrix[offset]};
        end += matrix[offset++].is_zero() ? 0 : 1;
      }
    }
    analysis_.add_row({first, end});
  }
}

Observability::Observability(const Problem& problem, const Partition& partition) {
  number_variables(problem, partition);
  analysis_ = RankAnalysis(kUnknownsPerVariable * ordered_variables_.size());
  for (const Index reference : problem.references) {
    if (reference != kNoIndex) analysis_.determine_column((kUnknownsPerVariable * positions_[reference]) + 1);
  }
  // Most rows of a factor have one entry, and shorten the later rows.
  for (const Child& child : problem.children) add_child(child);
  // Those with one entry are next. The other rows of a conductor without a current say nothing.
  const Laterals& laterals = partition.laterals;
  for (const VoltageEntry& entry : laterals.voltage_rows) add_row(problem, problem.rows[entry.index]);
  for (const LateralFlow& flow : laterals.flow_rows) add_row(problem, problem.rows[flow.row]);
  for (const Index row : partition.trunk_rows) {
    if (problem.rows[row].kind != RowKind::kDrop) add_row(problem, problem.rows[row]);
  }
  for (const LateralConductor& conductor : laterals.conductors) {
    const bool is_junction = conductor.current == kNoIndex;
    const bool has_current = is_junction || positions_[conductor.current] != kNoIndex;
    if (has_current) add_row(problem, problem.rows[conductor.balance_row]);
    if (!is_junction && (has_current || has_several_parents(problem.rows[conductor.drop_row])))
      add_row(problem, problem.rows[conductor.drop_row]);
  }
  for (const Index row : partition.trunk_rows) {
    if (problem.rows[row].kind == RowKind::kDrop) add_row(problem, problem.rows[row]);
  }
  analysis_.compact_entries();
}

void Observability::extend_null_vector(const Problem& problem, const Partition& partition,
                                       std::span<VariableSolution> variables) const {
  const std::size_t interior_count = ordered_variables_.size() - partition.get_columns().size();
  ScratchVector<Residue> values(kUnknownsPerVariable * ordered_variables_.size());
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
