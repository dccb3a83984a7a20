#include "estimation/hypotheses/bus_shifts.h"

#include <map>

#include "estimation/error_model/significance.h"
#include "estimation/hypotheses/priors.h"

namespace gridse::estimation {
namespace {

// Removing a row moves no variable by more standard deviations than the root of the row's chi-square. The variable's
// own error adds this many.
constexpr double kOwnErrorSigmaCount = 2;

// Of the drops of one branch. A joint or a switch acts on all its wires.
struct BranchContradiction {
  double chi_square = 0;
  double largest_chi_square = 0;
  double sigma = 0;  // the largest of a magnitude at its to end
};

// Returns by branch ID the shift that a contradiction of its drops may have caused.
std::map<Id, float> find_contradicted_branches(const Problem& problem, const LevelSolution& solution) {
  std::map<Id, BranchContradiction> branches;
  for (const Verdict* next = solution.verdicts.data(); const Row& row : problem.rows) {
    const double chi_square = (next++)->remaining_chi_square;
    if (row.kind != RowKind::kDrop || row.is_deferred || row.is_neutral || !(chi_square > kVisibleSigmaCount)) continue;
    const auto terms = problem.get_terms(row);
    BranchContradiction& branch = branches[problem.variables[terms[2].variable].id];
    branch.chi_square += chi_square;
    branch.largest_chi_square = std::max(branch.largest_chi_square, chi_square);
    branch.sigma = std::fmax(branch.sigma, solution.variables[terms[0].variable].magnitude_sigma);
  }
  std::map<Id, float> shifts;
  for (const auto& [id, branch] : branches) {
    if (branch.largest_chi_square < square(kAlternativeSigmaCount)) continue;
    const double shift = (std::sqrt(branch.chi_square) + kOwnErrorSigmaCount) * branch.sigma;
    shifts[id] = static_cast<float>(std::min(shift, kWrongPotentialSigma));
  }
  return shifts;
}

void add_level_shifts(const Problem& problem, const LevelSolution& solution, std::map<Id, float>& bus_shifts) {
  const std::map<Id, float> branch_shifts = find_contradicted_branches(problem, solution);
  if (branch_shifts.empty()) return;
  for (const Child& child : problem.children) {
    float shift = 0;
    for (const Variable& variable : child.factor->variables) {
      if (variable.kind == VariableKind::kBranchCurrent && branch_shifts.contains(variable.id))
        shift = std::max(shift, branch_shifts.at(variable.id));
    }
    for (const Variable& variable : child.factor->variables) {
      if (shift > 0 && variable.kind == VariableKind::kBusVoltage)
        bus_shifts[variable.id] = std::max(bus_shifts[variable.id], shift);
    }
  }
}

// The readings that contradict each other around a branch have also pulled the estimate of its ends.
void add_border_clusters(const Problem& problem, const LevelSolution& solution, std::map<Id, float>& bus_shifts) {
  const double fault_probability = problem.settings.tolerances[grid::Tolerance::kSensorFault];
  for (const Row& row : problem.rows) {
    const auto terms = problem.get_terms(row);
    if (row.kind != RowKind::kDrop || row.is_deferred || row.is_transformer() ||
        !is_border_cluster(solution.variables[terms[2].variable].contradiction_count, fault_probability))
      continue;
    for (const Term& end : terms.first(2)) {
      float& shift = bus_shifts[problem.variables[end.variable].id];
      shift = std::max(shift, static_cast<float>(kHeadDistortion));
    }
  }
}

// A shift applies to all conductors of its bus. `shifts` ascends by bus.
const BusShift* find_shift(std::span<const BusShift> shifts, const Variable& variable) {
  const auto shift = std::ranges::lower_bound(shifts, variable.id, {}, &BusShift::bus_id);
  const bool is_found =
      variable.kind == VariableKind::kBusVoltage && shift != shifts.end() && shift->bus_id == variable.id;
  return is_found ? &*shift : nullptr;
}

void keep_larger_shift(std::map<Id, BusShift>& shifts, Id id, const BusShift& shift) {
  BusShift& entry = shifts[id];
  if (shift.shift > entry.shift) entry = shift;
}

// Returns one shift per bus, with both ends of each line at a shifted bus, and of each tie below a shifted head.
std::vector<BusShift> extend_shifts(const Problem& problem, std::span<const BusShift> shifts) {
  std::map<Id, BusShift> by_bus;
  for (const BusShift& shift : shifts) keep_larger_shift(by_bus, shift.bus_id, shift);
  std::map<Id, BusShift> by_tie;
  for (const Child& child : problem.children) {
    for (const TieSide& side : child.factor->tie_sides) {
      if (by_bus.contains(side.head_id)) keep_larger_shift(by_tie, side.branch_id, by_bus.at(side.head_id));
    }
  }
  std::map<Id, BusShift> extended = by_bus;
  for (const Row& row : problem.rows) {
    if (row.kind != RowKind::kDrop || row.is_transformer()) continue;
    const auto get_id = [&](std::size_t term) { return problem.variables[problem.get_terms(row)[term].variable].id; };
    for (const auto& [source, id] : {std::pair(&by_bus, get_id(0)), {&by_bus, get_id(1)}, {&by_tie, get_id(2)}}) {
      for (std::size_t end = 0; end < 2 && source->contains(id); ++end)
        keep_larger_shift(extended, get_id(end), source->at(id));
    }
  }
  std::vector<BusShift> result;
  result.reserve(extended.size());
  for (const auto& [id, shift] : extended) result.push_back({id, shift.shift, shift.probability});
  return result;
}

}  // namespace

std::vector<BusShift> find_bus_shifts(const Problem& problem, const LevelSolution& solution) {
  if (problem.settings.is_plain) return {};
  std::map<Id, float> bus_shifts;
  add_level_shifts(problem, solution, bus_shifts);
  add_border_clusters(problem, solution, bus_shifts);
  std::vector<BusShift> shifts;
  shifts.reserve(bus_shifts.size());
  for (const auto& [id, shift] : bus_shifts) shifts.push_back({id, shift, 1});
  return shifts;
}

double compute_covering_sigma(const BusShift& shift) {
  return std::min(shift.shift / kAlternativeSigmaCount, kSigmaLimit);
}

void widen_shared_sigmas(const Level& level, std::vector<BusShift>& shifts, std::span<VariableSolution> variables) {
  if (shifts.empty()) return;
  const Problem& problem = level.get_problem();
  shifts = extend_shifts(problem, shifts);
  for (VariableSolution* solution = variables.data(); const Variable& variable : problem.variables) {
    double& sigma = (solution++)->magnitude_sigma;
    const BusShift* const shift = find_shift(shifts, variable);
    if (shift != nullptr &&
        std::ranges::count(level.get_factor().variables, variable.get_key(), &Variable::get_key) == 0)
      sigma = std::max(sigma, compute_covering_sigma(*shift));
  }
}

std::vector<BusShift> select_shifts(const Child& child, std::span<const BusShift> shifts) {
  std::vector<BusShift> selected;
  for (const Variable& variable : child.factor->variables) {
    const BusShift* const shift = find_shift(shifts, variable);
    if (shift != nullptr && std::ranges::count(selected, variable.id, &BusShift::bus_id) == 0)
      selected.push_back(*shift);
  }
  return selected;
}

}  // namespace gridse::estimation
