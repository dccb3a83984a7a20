#include "estimation/reduction_tree.h"

#include <deque>
#include <map>
#include <set>

#include "common/input_error.h"
#include "estimation/area_range.h"
#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/tie_scoring.h"
#include "estimation/islands.h"
#include "estimation/report/metered_overloads.h"
#include "estimation/substation_solver.h"

namespace gridse::estimation {
namespace {

// A node's cost is cubic in its children's borders, so a group or a node defers only its most doubtful flows.
constexpr std::size_t kDeferredFlowLimit = 8;

// `factor_indices` is by area.
TreeShape build_node(std::span<const std::vector<std::size_t>> factor_indices, AreaRange range) {
  if (range.count == 1) return {.factor_indices = factor_indices[range.first]};
  TreeShape node;
  for (const AreaRange child : range.list_children()) {
    if (!std::ranges::all_of(factor_indices.subspan(child.first, child.count), std::ranges::empty))
      node.children.push_back(build_node(factor_indices, child));
  }
  return node;
}

Boundaries list_boundaries(std::span<const TreeLeaf> leaves, const TreeShape& node) {
  std::vector<Boundaries> parts;
  parts.reserve(node.factor_indices.size() + node.children.size());
  for (const std::size_t index : node.factor_indices) parts.push_back(leaves[index].boundaries);
  for (const TreeShape& child : node.children) parts.push_back(list_boundaries(leaves, child));
  return join_boundaries(parts);
}

void assign_stale_buses(std::span<const TreeLeaf> leaves, std::vector<Id> stale_bus_ids, TreeShape& node) {
  node.stale_bus_ids = std::move(stale_bus_ids);
  if (node.stale_bus_ids.empty()) return;
  std::vector<Boundaries> parts;
  parts.reserve(node.children.size());
  for (const TreeShape& child : node.children) parts.push_back(list_boundaries(leaves, child));
  for (auto child = node.children.begin(); std::vector<Id> & ids : divide_stale_buses(node.stale_bus_ids, parts))
    assign_stale_buses(leaves, std::move(ids), *child++);
}

// The upward pass below one node.
class SubtreePass {
 public:
  SubtreePass(std::span<const BorderFactor* const> factors, const TreeShape& shape) : shape_(&shape) {
    for (const std::size_t index : shape.factor_indices) child_factors_.push_back(factors[index]);
    for (const TreeShape& child : shape.children) {
      children_.emplace_back(factors, child);
      child_factors_.push_back(
          &reductions_.emplace_back(children_.back().get_child_factors(), child.stale_bus_ids).get_factor());
    }
  }

  [[nodiscard]] std::span<const BorderFactor* const> get_child_factors() const { return child_factors_; }

  void expand_corrections(std::vector<Correction> child_corrections, std::span<Correction> corrections) const {
    for (std::size_t child = 0; child < child_corrections.size(); ++child) {
      if (children_.empty()) {
        corrections[shape_->factor_indices[child]] = std::move(child_corrections[child]);
      } else {
        children_[child].expand_corrections(reductions_[child].expand_correction(child_corrections[child]),
                                            corrections);
      }
    }
  }

 private:
  const TreeShape* shape_;
  std::vector<SubtreePass> children_;
  std::vector<Reduction> reductions_;
  std::vector<const BorderFactor*> child_factors_;
};

// Replaces the boundaries at `stale_bus_ids` by unmeasured injections, with the prior that the root would give them.
// Those of one bus per fragment remain, so that the root knows which fragments end at a stale zone.
void close_stale_boundaries(Problem& problem, std::span<const Id> stale_bus_ids) {
  std::map<Index, Id> remaining_bus_ids;
  for (Row& row : problem.rows) {
    const Variable& bus = problem.variables[problem.get_terms(row)[0].variable];
    if (row.kind != RowKind::kBoundary || !std::ranges::binary_search(stale_bus_ids, bus.id) ||
        remaining_bus_ids.try_emplace(bus.fragment, bus.id).first->second == bus.id)
      continue;
    row.kind = RowKind::kInjection;
    row.value = row.fallback = Vector2{};
    row.variance = Vector2{kInfinity, kInfinity};
    row.total_variance = row.fault_variance = Vector2{} + square(kTieFlowSigma * row.capacity);
  }
}

std::shared_ptr<const Level> create_level(Problem problem, PartitionCache& partitions) {
  const auto level = std::make_shared<Level>(reduce_problem(std::move(problem), partitions, kDeferredFlowLimit));
  level->round_factor();
  level->set_tie_sides(forward_tie_sides(*level));
  return level;
}

}  // namespace

Problem Reduction::sweep_factors(std::span<const BorderFactor* const> factors, PartitionCache& partitions) {
  Problem problem = stack_factors(factors);
  problem.is_above_feeders = true;
  local_partition_ = partitions.get_partition(problem, Scope::kLocal);
  run_sweeps(problem, local_partition_);
  return problem;
}

Reduction::Reduction(std::span<const BorderFactor* const> factors, std::span<const Id> stale_bus_ids) {
  PartitionCache partitions;
  Problem problem = sweep_factors(factors, partitions);
  problem.is_tree_node = true;
  close_stale_boundaries(problem, stale_bus_ids);
  level_ = create_level(std::move(problem), partitions);
  if (DetachedFactor::has_islands(level_->get_factor(), factors))
    detached_factor_ = std::make_shared<const DetachedFactor>(level_->get_factor(), factors);
}

Reduction::Reduction(std::span<const BorderFactor* const> factors, PartitionCache& partitions)
    : level_(create_level(sweep_factors(factors, partitions), partitions)) {}

const BorderFactor& Reduction::get_factor() const {
  return detached_factor_ ? detached_factor_->get_factor() : level_->get_factor();
}

std::vector<Correction> Reduction::expand_correction(const Correction& correction) const {
  if (!correction.matches_factor(get_factor())) {
    throw InputError("a correction of {} variables and {} rows does not match a factor of {} variables and {} rows",
                     correction.variables.size(), correction.verdicts.size(), get_factor().variables.size(),
                     get_factor().rows.size());
  }
  return detached_factor_ ? solve_level(detached_factor_->attach_islands(correction)) : solve_level(correction);
}

std::vector<Correction> Reduction::solve_level(const Correction& correction) const {
  LevelSolution solution = level_->solve(correction);
  add_metered_border_powers(level_->get_problem(), local_partition_, solution);
  std::vector<Correction> corrections = distribute_corrections(*level_, std::move(solution), correction);
  distribute_island_solutions(correction.islands, level_->get_problem().children, corrections);
  return round_corrections(level_->get_problem(), std::move(corrections));
}

TreeLeaf describe_leaf(const BorderFactor& factor, Index area) {
  const auto get_variable = [&](const Row& row, Index term) { return factor.terms[row.first_term + term].variable; };
  std::map<Index, Index> outer_voltages;  // by current
  for (const Row& row : factor.rows) {
    if (row.kind == RowKind::kBoundary) outer_voltages[get_variable(row, 1)] = get_variable(row, 0);
  }
  std::set<Boundary> boundaries;
  for (const Row& row : factor.rows) {
    if (row.kind != RowKind::kDrop || !outer_voltages.contains(get_variable(row, 2))) continue;
    const Index outer = outer_voltages.at(get_variable(row, 2));
    const Index inner = get_variable(row, get_variable(row, 0) == outer ? 1 : 0);
    boundaries.insert({factor.variables[inner].id, factor.variables[outer].id});
  }
  return {area, {boundaries.begin(), boundaries.end()}};
}

Boundaries join_boundaries(std::span<const Boundaries> children) {
  std::set<Boundary> all;
  for (const Boundaries& child : children) all.insert(child.begin(), child.end());
  Boundaries leaving;
  std::ranges::copy_if(all, std::back_inserter(leaving), [&all](const Boundary& boundary) {
    return !all.contains({boundary.outer_bus_id, boundary.inner_bus_id});
  });
  return leaving;
}

std::vector<Id> list_stale_buses(const Boundaries& boundaries) {
  std::set<Id> bus_ids;
  for (const Boundary& boundary : boundaries) bus_ids.insert(boundary.outer_bus_id);
  for (const Boundary& boundary : boundaries) bus_ids.erase(boundary.inner_bus_id);
  return {bus_ids.begin(), bus_ids.end()};
}

std::vector<std::vector<Id>> divide_stale_buses(std::span<const Id> stale_bus_ids,
                                                std::span<const Boundaries> children) {
  std::map<Id, std::set<std::size_t>> holders;
  for (std::size_t child = 0; child < children.size(); ++child) {
    for (const Boundary& boundary : children[child]) {
      if (std::ranges::binary_search(stale_bus_ids, boundary.outer_bus_id))
        holders[boundary.outer_bus_id].insert(child);
    }
  }
  std::vector<std::vector<Id>> parts(children.size());
  for (const auto& [bus_id, indices] : holders) {
    if (indices.size() == 1) parts[*indices.begin()].push_back(bus_id);
  }
  return parts;
}

TreeShape build_tree_shape(std::span<const TreeLeaf> leaves, Index area_count) {
  std::vector<std::vector<std::size_t>> factor_indices(area_count);
  for (std::size_t index = 0; const TreeLeaf& leaf : leaves) factor_indices.at(leaf.area).push_back(index++);
  TreeShape root = build_node(factor_indices, {0, area_count});
  assign_stale_buses(leaves, list_stale_buses(list_boundaries(leaves, root)), root);
  return root;
}

std::vector<Correction> solve_areas(std::span<const BorderFactor* const> factors, const AreaLayout& layout) {
  if (layout.groups.empty()) return solve_substation(factors);
  std::deque<std::optional<Reduction>> reductions;
  std::vector<const BorderFactor*> leaf_factors;
  std::vector<TreeLeaf> leaves;
  for (const auto& [area, indices] : layout.groups) {
    std::vector<const BorderFactor*> members(indices.size());
    std::ranges::transform(indices, members.begin(), [&](std::size_t index) { return factors[index]; });
    std::optional<Reduction>& reduction = reductions.emplace_back();
    if (PartitionCache partitions; members.size() > 1) reduction.emplace(members, partitions);
    leaf_factors.push_back(reduction ? &reduction->get_factor() : members.front());
    leaves.push_back(describe_leaf(*leaf_factors.back(), area));
  }
  std::vector<Correction> corrections(factors.size());
  for (std::size_t leaf = 0;
       const Correction& correction : solve_reduction_tree(leaf_factors, build_tree_shape(leaves, layout.area_count))) {
    std::vector members = reductions[leaf] ? reductions[leaf]->expand_correction(correction) : std::vector{correction};
    for (auto member = members.begin(); const std::size_t index : layout.groups[leaf].factor_indices)
      corrections[index] = std::move(*member++);
    ++leaf;
  }
  return corrections;
}

std::vector<Correction> solve_reduction_tree(std::span<const BorderFactor* const> factors, const TreeShape& shape) {
  const SubtreePass pass(factors, shape);
  std::vector<Correction> corrections(factors.size());
  pass.expand_corrections(solve_substation(pass.get_child_factors()), corrections);
  return corrections;
}

}  // namespace gridse::estimation
