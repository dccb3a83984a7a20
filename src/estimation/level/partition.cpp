#include "estimation/level/partition.h"

#include <bit>
#include <map>
#include <ranges>
#include <set>

#include "estimation/dense_mesh_error.h"
#include "estimation/error_model/constants.h"

namespace gridse::estimation {
namespace {

constexpr std::size_t kCachedPartitionCount = 6;
// A pass has three lookups. Most sets of deferred rows occur in one snapshot only.
constexpr std::size_t kIdleLookupLimit = 12;

class PartitionBuilder {
 public:
  PartitionBuilder(const Problem& problem, Scope scope, Partition& partition)
      : problem_(problem),
        partition_(partition),
        usages_(problem.variables.size()),
        is_trunk_row_(problem.rows.size()) {
    for (Index index = 0; index < problem.rows.size(); ++index) {
      const Row& row = problem.rows[index];
      is_trunk_row_[index] = scope == Scope::kLocal || !row.is_deferred;
      const auto usage = is_trunk_row_[index] ? &Usage::is_used : &Usage::is_border;
      for (const Term& term : problem.get_all_terms(row)) usages_[term.variable].*usage = true;
      if (row.load_factor != kNoIndex) usages_[row.load_factor].*usage = true;
      usages_[problem.get_terms(row).back().variable].is_disputed |= row.is_disputed;
    }
    pin_variables(scope);
    if (scope == Scope::kFactor) return;
    partition_.roots.resize(problem_.fragments.size(), kNoIndex);
    for (Index index = 0; index < usages_.size(); ++index) {
      if (problem_.variables[index].is_angle_reference) partition_.roots[problem_.variables[index].fragment] = index;
    }
    list_boundary_conductors();
    select_root_conductors();
  }

  void peel_laterals() {
    std::vector<bool> is_pinned;
    is_pinned.reserve(usages_.size());
    for (const Usage& usage : usages_) is_pinned.push_back(usage.is_pinned || usage.is_border);
    const Laterals& laterals = partition_.laterals = Laterals(problem_, is_trunk_row_, std::move(is_pinned));
    for (const LateralNode& node : laterals.get_inner_nodes()) {
      for (const LateralConductor& conductor : laterals.get_conductors(node)) {
        usages_[conductor.voltage] = usages_[conductor.current] = {.is_lateral = true};
        if (partition_.get_step_sigma(problem_, conductor.voltage) > 0) {
          partition_.lateral_priors.push_back(
              locate_voltage(node, laterals.slots[conductor.voltage], conductor.voltage));
        }
      }
    }
  }

  // Of a tree, only its center is left.
  void complete_roots() {
    for (Index index = 0; index < usages_.size(); ++index) {
      Index& root = partition_.roots[problem_.variables[index].fragment];
      if (root == kNoIndex && problem_.variables[index].is_voltage() && !usages_[index].is_lateral) root = index;
    }
    for (const Index root : partition_.roots) usages_[root].is_used = true;
  }

  void analyze_trunk() {
    SparsityPattern pattern = list_trunk_variables();
    IndexLists& blocks = pattern.block_variables;
    const Laterals& laterals = partition_.laterals;
    const auto append_variable = [&](Index variable) {
      if (variable != kNoIndex && partition_.trunk_indices[variable] != kNoIndex)
        blocks.append_index(partition_.trunk_indices[variable]);
    };
    for (const LateralNode& junction : laterals.get_junctions()) {
      for (const LateralConductor& conductor : laterals.get_conductors(junction)) append_variable(conductor.voltage);
      blocks.finish_list();
    }
    for (Index row = 0; row < is_trunk_row_.size(); ++row) {
      if (!is_trunk_row_[row]) continue;
      partition_.trunk_rows.push_back(row);
      for (const Term& term : problem_.get_all_terms(problem_.rows[row])) append_variable(term.variable);
      append_variable(problem_.rows[row].load_factor);
      blocks.finish_list();
    }
    for (const LateralNode& junction : laterals.get_junctions()) {
      const auto append_once = [&](Index variable) {
        if (variable != kNoIndex && std::exchange(usages_[variable].last_junction, &junction) != &junction)
          append_variable(variable);
      };
      for (const LateralConductor& conductor : laterals.get_conductors(junction)) append_variable(conductor.voltage);
      for (const LateralConductor& conductor : laterals.get_conductors(junction)) {
        const Row& row = problem_.rows[conductor.balance_row];
        for (const Term& term : problem_.get_terms(row).subspan(1)) append_once(term.variable);
        append_once(row.load_factor);
      }
      blocks.finish_list();
    }
    pattern.first_factor = blocks.size();
    for (const Child& child : problem_.children) {
      std::ranges::for_each(child.get_columns(), append_variable);
      blocks.finish_list();
    }
    partition_.tree = std::make_unique<const EliminationTree>(std::move(pattern));
  }

 private:
  struct Usage {
    bool is_used = false;  // by the trunk
    bool is_border = false;
    bool is_pinned = false;
    bool is_disputed = false;
    bool is_lateral = false;
    const LateralNode* last_junction = nullptr;  // whose block has it

    [[nodiscard]] bool is_column() const { return is_used && is_border && !is_disputed; }
  };

  void pin_variables(Scope scope) {
    for (const Child& child : problem_.children) {
      for (const Index variable : child.get_columns()) usages_[variable].is_used = usages_[variable].is_pinned = true;
    }
    for (Index index = 0; index < usages_.size(); ++index) {
      if (problem_.variables[index].is_angle_reference)
        (scope == Scope::kFactor ? usages_[index].is_border : usages_[index].is_pinned) = true;
      usages_[index].is_border |= scope == Scope::kFactor && problem_.variables[index].is_anchor;
    }
  }

  void list_boundary_conductors() {
    std::set<Index> currents;
    for (const Row& row : problem_.rows) {
      const Index current = problem_.get_terms(row).back().variable;
      if (row.kind == RowKind::kBoundary && problem_.variables[current].conductor > 0) currents.insert(current);
    }
    if (currents.empty()) return;
    std::set<Index> voltages;
    for (const Row& row : problem_.rows) {
      if (row.kind != RowKind::kDrop || !currents.contains(problem_.get_terms(row).back().variable)) continue;
      for (const Term& term : problem_.get_all_terms(row)) {
        if (problem_.variables[term.variable].is_voltage()) voltages.insert(term.variable);
      }
    }
    partition_.boundary_conductors.assign(voltages.begin(), voltages.end());
  }

  void add_reference_conductors(const Variable& reference) {
    for (Index index = 0; index < problem_.variables.size(); ++index) {
      const Variable& variable = problem_.variables[index];
      if (variable.id == reference.id && variable.kind == reference.kind) partition_.root_conductors.push_back(index);
    }
  }

  // A fragment without an angle reference has its root at the boundary node with the most phases.
  void select_root_conductors() {
    std::map<std::pair<Index, Id>, std::vector<Index>> nodes;  // by fragment and ID
    for (const Index index : partition_.boundary_conductors)
      nodes[{problem_.variables[index].fragment, problem_.variables[index].id}].push_back(index);
    std::vector<std::span<const Index>> selected(problem_.fragments.size());
    for (const auto& [key, voltages] : nodes) {
      if (voltages.size() > selected[key.first].size()) selected[key.first] = voltages;
    }
    for (Index fragment = 0; fragment < selected.size(); ++fragment) {
      if (selected[fragment].empty()) continue;
      Index& root = partition_.roots[fragment];
      if (root != kNoIndex) {
        add_reference_conductors(problem_.variables[root]);
        continue;
      }
      root = selected[fragment].front();
      std::ranges::copy(selected[fragment], std::back_inserter(partition_.root_conductors));
    }
    std::ranges::sort(partition_.root_conductors);
    for (const Index index : partition_.root_conductors) usages_[index].is_pinned = true;
  }

  SparsityPattern list_trunk_variables() {
    SparsityPattern pattern;
    const std::size_t variable_count = std::ranges::count_if(usages_, &Usage::is_used);
    pattern.block_variables.reserve(3 * variable_count, 6 * variable_count);
    partition_.trunk_variables.reserve(variable_count);
    partition_.trunk_rows.reserve(2 * variable_count);
    partition_.trunk_indices.resize(usages_.size(), kNoIndex);
    for (Index variable = 0; variable < usages_.size(); ++variable) {
      if (usages_[variable].is_border) partition_.border.push_back(variable);
      if (!usages_[variable].is_used) continue;
      const Index index = partition_.trunk_indices[variable] = pattern.variable_count++;
      partition_.trunk_variables.push_back(variable);
      pattern.block_variables.append_list({&index, 1});
    }
    std::ranges::stable_partition(partition_.border, [&](Index index) { return problem_.variables[index].is_anchor; });
    std::ranges::stable_partition(partition_.border, [&](Index variable) { return usages_[variable].is_column(); });
    for (const Index variable : partition_.border) {
      if (usages_[variable].is_column()) pattern.border.push_back(partition_.trunk_indices[variable]);
    }
    return pattern;
  }

  const Problem& problem_;
  Partition& partition_;
  std::vector<Usage> usages_;
  std::vector<bool> is_trunk_row_;
};

// A zone's load factors and deferred rows identify its partition. A coordinator's depends on its children and its
// anchors.
void describe_structure(const Problem& problem, Scope scope, std::vector<std::uint64_t>& key) {
  key.assign(1, static_cast<std::uint64_t>(scope));
  for (const Variable& variable : std::views::reverse(problem.variables)) {
    if (variable.kind != VariableKind::kLoadFactor) break;
    key.push_back(variable.get_key());
  }
  for (const Row& row : scope == Scope::kFactor ? problem.rows : std::span<const Row>()) {
    if (row.is_deferred) [[unlikely]]
      key.push_back((2 * (&row - problem.rows.data())) + (row.is_disputed ? 1 : 0));
  }
  key.push_back(kNoIndex);
  for (Index index = 0; index < problem.variables.size() && !problem.children.empty(); ++index) {
    if (scope == Scope::kFactor && problem.variables[index].is_anchor) key.push_back(index);
  }
  for (const Child& child : problem.children) {
    const BorderFactor& factor = *child.factor;
    key.insert(key.end(), {kNoIndex, factor.column_count, factor.variables.size(), factor.rows.size()});
    for (const Variable& variable : factor.variables) key.push_back(variable.get_key());
    for (const Row& row : factor.rows)
      key.insert(key.end(), {static_cast<std::uint64_t>(row.kind), row.term_count, row.load_factor});
    // The laterals depend on coefficients, which another version of a child can change.
    for (const Term& term : factor.terms) {
      const auto [real, imaginary] = std::bit_cast<std::array<std::uint64_t, 2>>(term.coefficient);
      key.insert(key.end(), {term.variable, real, imaginary});
    }
  }
}

void check_tree_cost(const EliminationTree& tree) {
  double operation_count = 0;
  std::size_t largest_size = 0;
  for (const Front& front : tree.fronts) {
    const std::size_t size = kUnknownsPerVariable * front.member_count;
    operation_count += static_cast<double>(size * size) * static_cast<double>(size);
    largest_size = std::max(largest_size, size);
  }
  if (operation_count > kEliminationOperationLimit) throw DenseMeshError(largest_size, operation_count);
}

}  // namespace

Partition::Partition(const Problem& problem, Scope scope) {
  PartitionBuilder builder(problem, scope, *this);
  builder.peel_laterals();
  if (scope == Scope::kLocal) builder.complete_roots();
  builder.analyze_trunk();
  check_tree_cost(*tree);
  shrink_arrays(trunk_variables, trunk_rows, border);
}

double Partition::get_step_sigma(const Problem& problem, Index variable) const {
  if (problem.variables[variable].kind == VariableKind::kNeutralVoltage) return kNonlinearStep;
  return std::ranges::binary_search(boundary_conductors, variable) ? kVoltageLevelSigma : 0;
}

void PartitionCache::queue_partitions() {
  const std::scoped_lock lock(mutex_);
  for (std::size_t index = std::min<std::size_t>(entries_.size(), 3); index-- > 0;) {
    if (lookup_count_ - entries_[index].last_lookup >= 3) continue;
    prefetch_arrays(Prefetch::kQueued, entries_[index].key);
    entries_[index].partition->prefetch_data(Prefetch::kQueued);
  }
}

std::shared_ptr<const Partition> PartitionCache::get_partition(const Problem& problem, Scope scope) {
  thread_local std::vector<std::uint64_t> key;
  describe_structure(problem, scope, key);
  const std::scoped_lock lock(mutex_);
  auto entry = std::ranges::find(entries_, key, &Entry::key);
  if (entry == entries_.end())
    entry = entries_.insert(entries_.end(), {key, std::make_shared<const Partition>(problem, scope)});
  entry->last_lookup = ++lookup_count_;
  std::rotate(entries_.begin(), entry, entry + 1);
  if (entries_.size() > kCachedPartitionCount || lookup_count_ - entries_.back().last_lookup > kIdleLookupLimit)
    entries_.pop_back();
  return entries_.front().partition;
}

}  // namespace gridse::estimation
