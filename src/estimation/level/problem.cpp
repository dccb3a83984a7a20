#include "estimation/level/problem.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "estimation/linear/incidence.h"
#include "estimation/linear/scratch.h"
#include "estimation/median.h"

namespace gridse::estimation {
namespace {

void merge_variables(Problem& problem) {
  std::size_t variable_count = 0;
  for (const Child& child : problem.children) variable_count += child.factor->variables.size();
  boost::unordered_flat_map<std::uint64_t, Index> indices(variable_count);
  problem.variables.reserve(variable_count);
  for (Child& child : problem.children) {
    child.variables.reserve(child.factor->variables.size());
    for (const Variable& variable : child.factor->variables) {
      const auto [entry, is_new] = indices.try_emplace(variable.get_key(), problem.variables.size());
      if (is_new) problem.variables.emplace_back(variable).fragment = kNoIndex;
      Variable& merged = problem.variables[entry->second];
      if (!is_new) merged.tie_side_count += variable.tie_side_count;
      merged.has_live_owner |= variable.has_live_owner;
      merged.is_anchor |= variable.is_anchor;
      merged.systematic_sigma = std::max(merged.systematic_sigma, variable.systematic_sigma);
      if (!is_new) merged.evidence.merge_evidence(variable.evidence);
      child.variables.push_back(entry->second);
    }
  }
  problem.values.resize(problem.variables.size());
}

// Keeps the variance of the side that knows the flow better, and a drop that either side has calibrated or fixed.
void merge_drop(const Row& row, const BorderFactor& factor, Row& target, std::span<Term> terms) {
  if (row.error_classes[0] == grid::Tolerance::kCalibratedImpedance) {
    target.error_classes = row.error_classes;
    terms[target.first_term + 1].coefficient = factor.terms[row.first_term + 1].coefficient;
    if (to_complex(target.value) == Complex())
      terms[target.first_term + 2].coefficient = factor.terms[row.first_term + 2].coefficient;
  }
  if (row.variance[0] < target.variance[0]) target.variance = row.variance;
  if (to_complex(row.value) == Complex()) return;
  target.fallback = target.value = row.value;
  terms[target.first_term + 2].coefficient = 0;
}

Index get_current(const Child& child, const Row& row) {
  return child.variables[child.factor->terms[row.first_term + row.term_count - 1].variable];
}

// By variable: the number of children that have a boundary row for that current.
std::vector<int> count_boundary_sides(const Problem& problem) {
  std::vector<int> side_counts(problem.variables.size());
  for (const Child& child : problem.children) {
    for (const Row& row : child.factor->rows)
      side_counts[get_current(child, row)] += row.kind == RowKind::kBoundary ? 1 : 0;
  }
  return side_counts;
}

// Both sides of a branch send its drop row and a boundary row. Where they meet, one drop row remains. So does one row
// of a load factor.
void merge_rows(Problem& problem) {
  const std::vector<int> side_counts = count_boundary_sides(problem);
  std::size_t row_count = 0;
  std::size_t term_count = 0;
  for (const Child& child : problem.children) {
    row_count += child.factor->rows.size();
    term_count += child.factor->terms.size();
  }
  const auto terms = std::make_shared<std::vector<Term>>();
  problem.terms = terms;
  terms->reserve(term_count);
  problem.rows.reserve(row_count);
  std::vector<Index> shared_rows(problem.variables.size(), kNoIndex);
  for (Child& child : problem.children) {
    child.rows.reserve(child.factor->rows.size());
    for (const Row& row : child.factor->rows) {
      const Index current = get_current(child, row);
      Index& index = child.rows.emplace_back(row.kind >= RowKind::kDrop ? shared_rows[current] : kNoIndex);
      if (index != kNoIndex && row.kind == RowKind::kDrop) merge_drop(row, *child.factor, problem.rows[index], *terms);
      if (index != kNoIndex || (row.kind == RowKind::kBoundary && side_counts[current] > 1)) continue;
      index = problem.rows.size();
      if (row.kind >= RowKind::kDrop) shared_rows[current] = index;
      Row& copy = problem.rows.emplace_back(row);
      copy.is_deferred = copy.is_disputed = false;
      copy.first_term = terms->size();
      if (row.load_factor != kNoIndex) copy.load_factor = child.variables[row.load_factor];
      for (const Term& term :
           add_couplings(row, std::span(child.factor->terms).subspan(row.first_term, row.term_count))) {
        terms->emplace_back(term).variable = child.variables[term.variable];
      }
    }
  }
}

// Multiplies a voltage by `scale`, and changes a current so that its power stays the same.
Complex scale_value(const Variable& variable, Complex value, Complex scale) {
  if (variable.kind == VariableKind::kLoadFactor) return value;
  return variable.is_voltage() ? scale * value : scale * value / compute_squared_magnitude(scale);
}

// The factors that would restore the angle frame of each child that has one, and the level of each that measures it.
struct ChildFrames {
  std::vector<Complex> rotors;
  std::vector<double> scales;
};

// Joins the children's fragments at their common voltages, breadth first, and turns and scales each to match its
// predecessor.
class FragmentTracer {
 public:
  explicit FragmentTracer(Problem& problem) : problem_(problem) {
    std::vector<std::pair<Index, Member>> members;
    members.reserve(2 * problem.variables.size());
    queue_.reserve(problem.variables.size());
    for (const Child& child : problem.children) {
      for (Index position = 0; position < child.variables.size(); ++position) {
        const auto part = static_cast<Index>(is_visited_.size() + child.factor->variables[position].fragment);
        members.emplace_back(child.variables[position], Member{&child, position, part});
      }
      is_visited_.resize(is_visited_.size() + child.factor->fragments.size());
    }
    members_ = Incidence<Member>(problem.variables.size(), members);
  }

  ChildFrames trace_fragment(Index first_voltage) {
    problem_.fragments.emplace_back();
    ChildFrames frames;
    queue_.assign(1, first_voltage);
    for (std::size_t next = 0; next < queue_.size(); ++next) {  // NOLINT(modernize-loop-convert): the queue grows
      const Index voltage = queue_[next];
      for (const auto [child, position, part] : members_[voltage]) {
        if (is_visited_[part]) continue;
        is_visited_[part] = true;
        const Complex value = problem_.values[voltage];
        const Complex scale = value == Complex() ? 1 : value / child->factor->values[position];
        const Index fragment = child->factor->variables[position].fragment;
        add_child_fragment(*child, fragment, scale);
        if (child->factor->fragments[fragment].has_frame) frames.rotors.push_back(std::conj(normalize(scale)));
        if (child->factor->fragments[fragment].has_voltage_reading)
          frames.scales.push_back(1 / compute_magnitude(scale));
      }
    }
    return frames;
  }

 private:
  struct Member {
    const Child* child;
    Index position;
    Index part;  // numbers the fragments of all children
  };

  void add_child_fragment(const Child& child, Index fragment, Complex scale) {
    const Fragment& source = child.factor->fragments[fragment];
    Fragment& target = problem_.fragments.back();
    target.has_voltage_reading |= source.has_voltage_reading;
    target.has_phasor |= source.has_phasor;
    target.has_frame |= source.has_frame;
    target.has_level |= source.has_level;
    target.add_voltage_readings(source.voltage_reading_count);
    target.add_sources(source.source_count);
    for (std::size_t position = 0; position < child.variables.size(); ++position) {
      Variable& variable = problem_.variables[child.variables[position]];
      if (child.factor->variables[position].fragment != fragment || variable.fragment != kNoIndex) continue;
      variable.fragment = problem_.fragments.size() - 1;
      problem_.values[child.variables[position]] = scale_value(variable, child.factor->values[position], scale);
      if (variable.is_voltage()) queue_.push_back(child.variables[position]);
    }
  }

  Problem& problem_;
  Incidence<Member> members_;
  std::vector<bool> is_visited_;
  std::vector<Index> queue_;
};

void join_fragments(Problem& problem) {
  FragmentTracer tracer(problem);
  std::vector<ChildFrames> frames;
  for (Index index = 0; index < problem.variables.size(); ++index) {
    const Variable& variable = problem.variables[index];
    if (variable.is_voltage() && variable.fragment == kNoIndex) frames.push_back(tracer.trace_fragment(index));
  }
  if (problem.settings.is_repetition) return;
  for (const Row& row : problem.rows) {
    // This level can reject a phasor, but not the frame of a child. So the start must agree with such a frame.
    if (!row.is_phasor() || row.is_rejected() || problem.fragments[problem.get_fragment(row)].has_frame) continue;
    const Complex voltage = problem.values[problem.get_terms(row)[0].variable];
    frames[problem.get_fragment(row)].rotors.push_back(create_rotor(row.value[1]) * std::conj(normalize(voltage)));
  }
  std::vector<Complex> scales(frames.size());
  std::ranges::transform(frames, scales.begin(), [](ChildFrames& entry) {
    return compute_median_rotor(entry.rotors) * (entry.scales.empty() ? 1 : compute_median(entry.scales));
  });
  for (std::size_t index = 0; index < problem.values.size(); ++index) {
    const Variable& variable = problem.variables[index];
    problem.values[index] = scale_value(variable, problem.values[index], scales[variable.fragment]);
  }
}

// The rejection stands unless the other side confirms the reading. Until then the flow keeps this side's value. So does
// the drop across its branch in any case, or a mismatch of the voltages would drive the current.
void detach_disputed_flow(Row& flow, BorderFactor& factor) {
  const auto get_terms = [&](const Row& row) {
    return std::span(factor.terms).subspan(row.first_term, row.term_count);
  };
  flow.prior_odds = 2;
  flow.fallback -= linearize_row(flow, get_terms(flow), factor.values).residual;
  for (Row& row : factor.rows) {
    const std::span<Term> terms = get_terms(row);
    if (row.kind != RowKind::kDrop || terms[2].variable != get_terms(flow).back().variable) continue;
    row.value -= to_vector(std::conj(factor.values[terms[0].variable]) * std::exchange(terms[2].coefficient, 0) *
                           factor.values[terms[2].variable]);
    row.fallback = row.value;
  }
}

}  // namespace

Problem stack_factors(std::span<const BorderFactor* const> factors) {
  Problem problem;
  problem.children.reserve(factors.size());
  for (const BorderFactor* factor : factors) {
    problem.children.push_back({factor});
    if (!factor->variables.empty()) problem.settings = factor->settings;
    std::ranges::copy(factor->loaded_open_branch_ids, std::back_inserter(problem.loaded_open_branch_ids));
  }
  std::ranges::sort(problem.loaded_open_branch_ids);
  merge_variables(problem);
  merge_rows(problem);
  join_fragments(problem);
  return problem;
}

BorderFactor extract_border(const Problem& problem, std::span<const Index> variables) {
  BorderFactor factor{.settings = problem.settings,
                      .fragments = problem.fragments,
                      .loaded_open_branch_ids = problem.loaded_open_branch_ids};
  ScratchBuffer<Index> positions(problem.variables.size());
  factor.variables.reserve(variables.size());
  factor.values.reserve(variables.size());
  for (const Index variable : variables) {
    positions[variable] = factor.variables.size();
    factor.variables.emplace_back(problem.variables[variable]).is_anchor &= problem.children.empty();
    factor.values.push_back(problem.values[variable]);
  }
  boost::container::small_vector<std::reference_wrapper<const Row>, 64> deferred_rows;
  std::size_t term_count = 0;
  for (const Row& row : problem.rows) {
    if (!row.is_deferred) [[likely]]
      continue;
    deferred_rows.emplace_back(row);
    term_count += problem.get_all_terms(row).size();
  }
  factor.rows.reserve(deferred_rows.size());
  factor.terms.reserve(term_count);
  for (const Row& row : deferred_rows) {
    Row& copy = factor.rows.emplace_back(row);
    copy.first_term = factor.terms.size();
    copy.is_stacked = false;
    if (row.load_factor != kNoIndex) copy.load_factor = positions[row.load_factor];
    if (row.is_observation() && row.is_rejected()) copy.fault_variance += row.suspected_error_squares;
    for (const Term& term : problem.get_all_terms(row))
      factor.terms.emplace_back(term).variable = positions[term.variable];
  }
  for (Row& row : factor.rows) {
    if (row.is_disputed) detach_disputed_flow(row, factor);
  }
  return factor;
}

BorderFactor defer_all_rows(Problem problem) {
  std::vector<bool> was_deferred;
  was_deferred.reserve(problem.rows.size());
  for (Row& row : problem.rows) was_deferred.push_back(std::exchange(row.is_deferred, true));
  for (Fragment& fragment : problem.fragments) fragment.has_frame = fragment.has_level = false;
  std::vector<Index> variables(problem.variables.size());
  std::iota(variables.begin(), variables.end(), 0);
  BorderFactor factor = extract_border(problem, variables);
  for (std::size_t index = 0; Row & row : factor.rows) row.is_stacked = !was_deferred[index++];
  return factor;
}

}  // namespace gridse::estimation
