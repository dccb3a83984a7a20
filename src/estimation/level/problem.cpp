#include "estimation/level/problem.h"

#include <utility>

#include "common/disjoint_sets.h"

namespace gridse::estimation {
namespace {

// Two readings can show that one of them is wrong, but it takes three to say which.
constexpr Index kIdentifiableCount = 3;

void defer_measurement(Problem& problem, Measurement& item) {
  item.state = MeasurementState::kDeferred;
  for (const Term& term : problem.measurements.get_terms(item)) problem.is_border[term.bus] = true;
}

bool is_checkable(const Measurement& item, const Part& part) {
  switch (item.kind) {
    case MeasurementKind::kMagnitude:
      return part.magnitude_count >= kIdentifiableCount;
    case MeasurementKind::kAngle:
    case MeasurementKind::kGlobalCurrent:
      return part.angle_count >= kIdentifiableCount;
    default:
      return true;
  }
}

// Adds the counts of a child's groups to the groups that contain them.
void add_child_counts(std::vector<Part> child_groups, std::span<const Index> child_bus_groups, const ChildFactor& child,
                      std::span<const Index> bus_groups, std::vector<Part>& groups) {
  for (std::size_t bus = 0; bus < child.buses.size(); ++bus) {
    groups[bus_groups[child.buses[bus]]].add_counts(std::exchange(child_groups[child_bus_groups[bus]], {}));
  }
}

void count_measurements(Problem& problem) {
  std::ranges::fill(problem.parts, Part{});
  std::ranges::fill(problem.fragments, Part{});
  for (const Measurement& item : problem.measurements.items) {
    if (!item.is_active() || item.is_constraint()) continue;
    const Part counts{item.kind == MeasurementKind::kMagnitude ? 1U : 0U,
                      item.kind == MeasurementKind::kAngle ? 1U : 0U, 1};
    const Index bus = item.bus;
    problem.parts[problem.bus_parts[bus]].add_counts(counts);
    problem.fragments[problem.bus_fragments[bus]].add_counts(counts);
  }
  for (const ChildFactor& child : problem.children) {
    add_child_counts(child.factor->parts, child.factor->bus_parts, child, problem.bus_parts, problem.parts);
    add_child_counts(child.factor->fragments, child.factor->bus_fragments, child, problem.bus_fragments,
                     problem.fragments);
  }
}

}  // namespace

std::vector<Index> ProblemBuilder::add_measurements(std::span<const Id> bus_ids, const MeasurementSet& measurements) {
  std::vector<Index> buses;
  buses.reserve(bus_ids.size());
  for (const Id id : bus_ids) {
    const auto [entry, is_new] = bus_indices_.try_emplace(id, problem_.bus_ids.size());
    if (is_new) problem_.bus_ids.push_back(id);
    buses.push_back(entry->second);
  }
  for (const Measurement& item : measurements.items) {
    Measurement& copy = problem_.measurements.append_copy(measurements, item, buses);
    if (copy.state == MeasurementState::kDeferred) copy.state = MeasurementState::kActive;
  }
  return buses;
}

void ProblemBuilder::add_factor(const BorderFactor& factor) {
  const auto first_measurement = static_cast<Index>(problem_.measurements.items.size());
  problem_.children.push_back({&factor, add_measurements(factor.bus_ids, factor.deferred), first_measurement});
}

Problem ProblemBuilder::take_problem() {
  problem_.is_border.resize(problem_.bus_ids.size());
  problem_.voltages.resize(problem_.bus_ids.size());
  problem_.bus_fragments.resize(problem_.bus_ids.size());
  return std::move(problem_);
}

void find_parts(Problem& problem) {
  const std::size_t bus_count = problem.bus_ids.size();
  DisjointSets sets(bus_count);
  for (const Measurement& item : problem.measurements.items) {
    if (!item.is_active() || item.term_count == 1) continue;
    const auto terms = problem.measurements.get_terms(item);
    for (const Term& term : terms.subspan(1)) sets.merge_sets(terms[0].bus, term.bus);
  }
  for (const ChildFactor& child : problem.children) {
    std::vector<Index> members(child.factor->parts.size());
    for (std::size_t bus = 0; bus < child.buses.size(); ++bus) members[child.factor->bus_parts[bus]] = child.buses[bus];
    for (std::size_t bus = 0; bus < child.buses.size(); ++bus) {
      sets.merge_sets(members[child.factor->bus_parts[bus]], child.buses[bus]);
    }
  }
  problem.bus_parts.resize(bus_count);
  Index part_count = 0;
  for (Index bus = 0; bus < bus_count; ++bus) {
    if (sets.find_root(bus) == bus) problem.bus_parts[bus] = part_count++;
  }
  for (Index bus = 0; bus < bus_count; ++bus) problem.bus_parts[bus] = problem.bus_parts[sets.find_root(bus)];
  problem.parts.resize(part_count);
  problem.fragments.resize(bus_count == 0 ? 0 : std::ranges::max(problem.bus_fragments) + 1);
  count_measurements(problem);
}

void defer_measurements(Problem& problem) {
  const bool has_border = std::ranges::find(problem.is_border, true) != problem.is_border.end();
  for (Measurement& item : problem.measurements.items) {
    if (has_border && item.is_active() && item.needs_substation) defer_measurement(problem, item);
  }
  find_parts(problem);
  std::vector<bool> part_has_border(problem.parts.size());
  for (std::size_t bus = 0; bus < problem.bus_ids.size(); ++bus) {
    if (problem.is_border[bus]) part_has_border[problem.bus_parts[bus]] = true;
  }
  bool is_changed = false;
  bool has_lost_connection = false;
  for (Measurement& item : problem.measurements.items) {
    const Index part = problem.bus_parts[item.bus];
    if (!item.is_active() || is_checkable(item, problem.parts[part])) continue;
    if (part_has_border[part]) {
      defer_measurement(problem, item);
    } else if (item.kind == MeasurementKind::kGlobalCurrent && problem.parts[part].angle_count == 0) {
      item.state = MeasurementState::kUnused;  // no voltage phasor relates its frame to the voltages
    }
    is_changed = is_changed || !item.is_active();
    has_lost_connection = has_lost_connection || (!item.is_active() && item.term_count > 1);
  }
  if (has_lost_connection) {
    find_parts(problem);
  } else if (is_changed) {
    count_measurements(problem);
  }
}

void add_reference_angle(Problem& problem, Index bus) {
  const Term term{.bus = bus};
  problem.measurements.append_measurement({.kind = MeasurementKind::kReferenceAngle, .weights = {kConstraintWeight, 0}},
                                          {&term, 1}, {});
}

}  // namespace gridse::estimation
