#include "estimation/reduction_tree.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <set>

#include "common/input_error.h"
#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/tie_scoring.h"
#include "estimation/report/metered_overloads.h"
#include "estimation/substation_solver.h"

namespace gridse::estimation {
namespace {

// A node with more areas has two children. Its cost is cubic in their borders, so a deeper tree is faster.
constexpr std::size_t kAreaFanInLimit = 16;
// For the same reason, a node defers only its most doubtful flows.
constexpr std::size_t kTreeNodeFlowLimit = 8;

// The factor indices of each area in a range.
using AreaRange = std::span<const std::vector<std::size_t>>;

TreeShape build_node(AreaRange areas) {
  if (areas.size() == 1) return {.factor_indices = areas.front()};
  std::vector<AreaRange> parts;
  if (areas.size() > kAreaFanInLimit) {
    parts = {areas.first(areas.size() / 2), areas.subspan(areas.size() / 2)};
  } else {
    for (const auto& area : areas) parts.emplace_back(&area, 1);
  }
  TreeShape node;
  for (const AreaRange part : parts) {
    if (!std::ranges::all_of(part, std::ranges::empty)) node.children.push_back(build_node(part));
  }
  return node;
}

// By stale bus: the number of leaves that have it.
using LeafCounts = boost::unordered_flat_map<Id, int>;

// Sets `stale_bus_ids` in the subtree, and returns its counts.
std::map<Id, int> assign_stale_buses(std::span<const TreeLeaf> leaves, const LeafCounts& total_counts,
                                     TreeShape& node) {
  std::map<Id, int> counts;
  for (const std::size_t index : node.factor_indices) {
    for (const Id bus_id : leaves[index].outer_bus_ids) {
      if (total_counts.contains(bus_id)) ++counts[bus_id];
    }
  }
  for (TreeShape& child : node.children) {
    for (const auto& [bus_id, count] : assign_stale_buses(leaves, total_counts, child)) counts[bus_id] += count;
  }
  for (const auto& [bus_id, count] : counts) {
    if (count == total_counts.at(bus_id)) node.stale_bus_ids.push_back(bus_id);
  }
  return counts;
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
  const std::size_t flow_limit = problem.is_tree_node ? kTreeNodeFlowLimit : kNoIndex;
  const auto level = std::make_shared<Level>(reduce_problem(std::move(problem), partitions, flow_limit));
  level->set_tie_sides(forward_tie_sides(*level));
  return level;
}

}  // namespace

Problem Reduction::sweep_factors(std::span<const BorderFactor* const> factors, PartitionCache& partitions) {
  Problem problem = stack_factors(factors);
  problem.is_above_feeders = true;
  local_partition_ = partitions.get_partition(problem, Scope::kLocal);
  run_sweeps(problem, local_partition_);
  select_anchors(problem, local_partition_);
  return problem;
}

Reduction::Reduction(std::span<const BorderFactor* const> factors, std::span<const Id> stale_bus_ids) {
  PartitionCache partitions;
  Problem problem = sweep_factors(factors, partitions);
  problem.is_tree_node = true;
  close_stale_boundaries(problem, stale_bus_ids);
  level_ = create_level(std::move(problem), partitions);
}

Reduction::Reduction(std::span<const BorderFactor* const> factors, PartitionCache& partitions)
    : level_(create_level(sweep_factors(factors, partitions), partitions)) {}

const BorderFactor& Reduction::get_factor() const { return level_->get_factor(); }

std::vector<Correction> Reduction::expand_correction(const Correction& correction) const {
  if (!correction.matches_factor(get_factor())) {
    throw InputError("a correction of {} variables and {} rows does not match a factor of {} variables and {} rows",
                     correction.variables.size(), correction.verdicts.size(), get_factor().variables.size(),
                     get_factor().rows.size());
  }
  LevelSolution solution = level_->solve(correction);
  add_metered_border_powers(level_->get_problem(), local_partition_, solution);
  return distribute_corrections(*level_, std::move(solution), correction);
}

TreeLeaf describe_leaf(const BorderFactor& factor, Index area) {
  const auto get_variable = [&](const Row& row, Index term) { return factor.terms[row.first_term + term].variable; };
  std::map<Index, Index> outer_voltages;  // by current
  for (const Row& row : factor.rows) {
    if (row.kind == RowKind::kBoundary) outer_voltages[get_variable(row, 1)] = get_variable(row, 0);
  }
  std::set<Id> inner_ids;
  std::set<Id> outer_ids;
  for (const Row& row : factor.rows) {
    if (row.kind != RowKind::kDrop || !outer_voltages.contains(get_variable(row, 2))) continue;
    for (const Index voltage : {get_variable(row, 0), get_variable(row, 1)})
      (voltage == outer_voltages.at(get_variable(row, 2)) ? outer_ids : inner_ids).insert(factor.variables[voltage].id);
  }
  return {area, {inner_ids.begin(), inner_ids.end()}, {outer_ids.begin(), outer_ids.end()}};
}

TreeShape build_tree_shape(std::span<const TreeLeaf> leaves, Index area_count) {
  std::vector<std::vector<std::size_t>> factor_indices(area_count);
  LeafCounts stale_bus_counts;
  for (std::size_t index = 0; const TreeLeaf& leaf : leaves) {
    factor_indices.at(leaf.area).push_back(index++);
    for (const Id bus_id : leaf.outer_bus_ids) ++stale_bus_counts[bus_id];
  }
  for (const TreeLeaf& leaf : leaves) {
    for (const Id bus_id : leaf.inner_bus_ids) stale_bus_counts.erase(bus_id);
  }
  TreeShape root = build_node(factor_indices);
  assign_stale_buses(leaves, stale_bus_counts, root);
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
