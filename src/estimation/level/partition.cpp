#include "estimation/level/partition.h"

#include <bit>
#include <map>
#include <queue>
#include <ranges>
#include <set>

#include "estimation/dense_mesh_error.h"
#include "estimation/linear/incidence.h"

namespace gridse::estimation {
namespace {

constexpr std::size_t kCachedPartitionCount = 6;
// The lanes of the widest register. The order of the nodes must not depend on the CPU.
constexpr std::size_t kWaveSize = 8;

class PartitionBuilder {
 public:
  PartitionBuilder(const Problem& problem, Scope scope, Partition& partition)
      : problem_(problem),
        partition_(partition),
        usages_(problem.variables.size()),
        is_trunk_row_(problem.rows.size()) {
    std::vector<std::pair<Index, Index>> observations;
    for (Index index = 0; index < problem.rows.size(); ++index) {
      const Row& row = problem.rows[index];
      const auto terms = problem.get_terms(row);
      is_trunk_row_[index] = scope == Scope::kLocal || !row.is_deferred;
      const auto usage = is_trunk_row_[index] ? &Usage::is_used : &Usage::is_border;
      // A lateral has scalar equations.
      const bool is_coupled = row.coupling_count > 0 || row.is_neutral || row.kind == RowKind::kUnbalance;
      for (const Term& term : add_couplings(row, terms)) {
        usages_[term.variable].*usage = true;
        usages_[term.variable].is_pinned |= is_coupled;
      }
      if (row.load_factor != kNoIndex) usages_[row.load_factor].*usage = usages_[terms[0].variable].is_pinned = true;
      usages_[terms.back().variable].is_disputed |= row.is_disputed;
      if (!is_trunk_row_[index]) continue;
      if (row.is_observation()) observations.emplace_back(terms.back().variable, index);
      if (row.is_balance()) usages_[terms[0].variable].balances.add_row(index);
      if (row.kind != RowKind::kDrop) continue;
      for (const Term& term : terms.first(2)) usages_[term.variable].drops.add_row(index);
    }
    observations_ = Incidence<Index>(usages_.size(), observations);
    pin_variables(scope);
    if (scope == Scope::kLocal) pin_boundary_conductors();
  }

  void peel_laterals() {
    std::vector<Index> queue;
    for (Index variable = 0; variable < usages_.size(); ++variable) {
      if (usages_[variable].drops.count == 1) queue.push_back(variable);
    }
    for (std::size_t next = 0; next < queue.size(); ++next) {
      const Index parent = peel_leaf(queue[next]);
      if (parent != kNoIndex && usages_[parent].drops.count == 1) queue.push_back(parent);
    }
    form_waves();
    for (const LateralNode& node : partition_.nodes) take_observations(node);
    for (LateralNode& node : partition_.nodes) {
      Usage& parent = usages_[node.parent_voltage];
      if (parent.node == kNoIndex) {
        parent.node = partition_.nodes.size() + partition_.coupled_nodes.size() + junction_rows_.size();
        junction_rows_.push_back(parent.balances.row);
        is_trunk_row_[parent.balances.row] = false;
      }
      node.parent = partition_.ports.emplace_back(parent.node);
    }
    for (Index port = partition_.nodes.size(); const CoupledNode& coupled : partition_.coupled_nodes)
      partition_.ports[coupled.node] = port++;
    partition_.ports.resize(partition_.nodes.size() + kWaveSize);
  }

  // Of a tree, only its center is left.
  void select_roots() {
    partition_.roots.resize(problem_.fragments.size(), kNoIndex);
    for (Index index = 0; index < usages_.size(); ++index) {
      const Variable& variable = problem_.variables[index];
      Index& root = partition_.roots[variable.fragment];
      if (variable.is_angle_reference ||
          (root == kNoIndex && variable.is_voltage() && usages_[index].node >= partition_.nodes.size()))
        root = index;
    }
    if (!partition_.boundary_conductors.empty()) select_root_conductors();
    for (const Index root : partition_.roots) usages_[root].is_used = true;
  }

  void analyze_trunk() {
    SparsityPattern pattern = list_trunk_variables();
    for (Index row = 0; row < is_trunk_row_.size(); ++row) {
      if (is_trunk_row_[row]) partition_.trunk_rows.push_back(row);
    }
    partition_.trunk_rows.insert(partition_.trunk_rows.end(), junction_rows_.begin(), junction_rows_.end());
    partition_.junction_count = junction_rows_.size();
    for (const Index row : partition_.trunk_rows) {
      for (const Term& term : problem_.get_all_terms(problem_.rows[row])) {
        if (partition_.is_in_trunk(term)) pattern.block_variables.append_index(partition_.trunk_indices[term.variable]);
      }
      if (const Index factor = problem_.rows[row].load_factor; factor != kNoIndex)
        pattern.block_variables.append_index(partition_.trunk_indices[factor]);
      pattern.block_variables.finish_list();
    }
    pattern.first_factor = pattern.block_variables.size();
    for (const Child& child : problem_.children) {
      for (const Index variable : child.get_columns())
        pattern.block_variables.append_index(partition_.trunk_indices[variable]);
      pattern.block_variables.finish_list();
    }
    partition_.tree = std::make_unique<const EliminationTree>(std::move(pattern));
  }

 private:
  // A set of rows that can name its member if it has only one.
  struct RowSet {
    Index count = 0;
    Index row = 0;

    void add_row(Index index, int change = 1) {
      count += change;
      row ^= index;
    }
  };

  struct Usage {
    RowSet balances;
    RowSet drops;  // not yet peeled
    Index node = kNoIndex;
    bool is_used = false;  // by the trunk
    bool is_border = false;
    bool is_pinned = false;
    bool is_disputed = false;

    [[nodiscard]] bool is_column() const { return is_used && is_border && !is_disputed; }
  };

  [[nodiscard]] std::span<const Term> get_terms(Index row) const { return problem_.get_terms(problem_.rows[row]); }

  void pin_variables(Scope scope) {
    // A lateral takes each observation of only its voltage as a voltage reading.
    for (const Row& row : problem_.rows) {
      if (row.is_flow() && row.term_count == 1) usages_[problem_.get_terms(row)[0].variable].is_pinned = true;
    }
    for (const Child& child : problem_.children) {
      for (const Index variable : child.get_columns()) usages_[variable].is_used = usages_[variable].is_pinned = true;
    }
    for (Index index = 0; index < usages_.size(); ++index) {
      if (problem_.variables[index].is_angle_reference)
        (scope == Scope::kFactor ? usages_[index].is_border : usages_[index].is_pinned) = true;
      usages_[index].is_border |= scope == Scope::kFactor && problem_.variables[index].is_anchor;
    }
  }

  void pin_boundary_conductors() {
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
        usages_[term.variable].is_pinned = true;
        if (problem_.variables[term.variable].is_voltage()) voltages.insert(term.variable);
      }
    }
    partition_.boundary_conductors.assign(voltages.begin(), voltages.end());
  }

  // Moves each root to the node at a boundary that has the most phases.
  void select_root_conductors() {
    std::map<std::pair<Index, Id>, std::vector<Index>> nodes;  // by fragment and ID
    for (const Index index : partition_.boundary_conductors)
      nodes[{problem_.variables[index].fragment, problem_.variables[index].id}].push_back(index);
    std::vector<std::span<const Index>> selected(problem_.fragments.size());
    for (const auto& [key, voltages] : nodes) {
      if (voltages.size() > selected[key.first].size()) selected[key.first] = voltages;
    }
    for (Index fragment = 0; fragment < selected.size(); ++fragment) {
      if (selected[fragment].empty() || problem_.variables[partition_.roots[fragment]].is_angle_reference) continue;
      partition_.roots[fragment] = selected[fragment].front();
      std::ranges::copy(selected[fragment], std::back_inserter(partition_.root_conductors));
    }
    std::ranges::sort(partition_.root_conductors);
  }

  // Returns the parent of `voltage`, or kNoIndex if it is no leaf.
  Index peel_leaf(Index voltage) {
    const auto is_free = [&](Index variable) { return !usages_[variable].is_border && !usages_[variable].is_pinned; };
    Usage& usage = usages_[voltage];
    if (usage.drops.count != 1 || usage.balances.count != 1 || !is_free(voltage)) return kNoIndex;
    const Index drop_row = usage.drops.row;
    const auto drop = get_terms(drop_row);
    const Term& own = drop[drop[0].variable == voltage ? 0 : 1];
    const Term& parent = drop[drop[0].variable == voltage ? 1 : 0];
    const Index current = drop[2].variable;
    if (!is_free(current) || usages_[parent.variable].balances.count != 1) return kNoIndex;

    const LateralNode& node =
        partition_.nodes.emplace_back(LateralNode{.own_coefficient = own.coefficient,
                                                  .parent_coefficient = parent.coefficient,
                                                  .impedance = drop[2].coefficient,
                                                  .admittance = get_terms(usage.balances.row)[0].coefficient,
                                                  .voltage = voltage,
                                                  .current = current,
                                                  .balance_row = usage.balances.row,
                                                  .drop_row = drop_row,
                                                  .parent_voltage = parent.variable,
                                                  .to_voltage = drop[0].variable});
    is_trunk_row_[node.balance_row] = is_trunk_row_[drop_row] = false;
    usage.node = partition_.nodes.size() - 1;
    usage.drops = {};
    usages_[parent.variable].drops.add_row(drop_row, -1);
    return parent.variable;
  }

  // Reorders the nodes. Each wave takes the deepest nodes whose children are done, which gives the fewest waves.
  void form_waves() {
    const std::vector<LateralNode> nodes = std::exchange(partition_.nodes, {});
    partition_.nodes.reserve(nodes.size());
    const auto get_parent = [&](Index node) {
      return std::min<Index>(usages_[nodes[node].parent_voltage].node, nodes.size());
    };
    std::vector<Index> depths(nodes.size() + 1);
    std::vector<Index> child_counts(nodes.size() + 1);
    for (Index node = nodes.size(); node-- > 0;) {
      depths[node] = depths[get_parent(node)] + 1;
      ++child_counts[get_parent(node)];
    }
    std::priority_queue<std::pair<Index, Index>> ready;
    for (Index node = 0; node < nodes.size(); ++node) {
      if (child_counts[node] == 0) ready.emplace(depths[node], node);
    }
    for (std::vector<Index> parents; !ready.empty(); parents.clear()) {
      for (; !ready.empty() && parents.size() < kWaveSize; ready.pop()) {
        const Index node = ready.top().second;
        parents.push_back(get_parent(node));
        usages_[nodes[node].voltage].node = partition_.nodes.size();
        partition_.nodes.push_back(nodes[node]);
      }
      partition_.wave_starts.push_back(partition_.nodes.size());
      for (const Index parent : parents) {
        if (--child_counts[parent] == 0 && parent < nodes.size()) ready.emplace(depths[parent], parent);
      }
    }
  }

  void take_observations(const LateralNode& node) {
    const Index index = usages_[node.voltage].node;
    for (const Index row : observations_[node.voltage]) partition_.voltage_rows.push_back({row, node.voltage, index});
    const auto drop = get_terms(node.drop_row);
    if (problem_.rows[node.drop_row].is_transformer() || drop[0].coefficient != -drop[1].coefficient ||
        !observations_[node.current].empty()) {
      const auto first_row = static_cast<Index>(partition_.flow_rows.size());
      std::ranges::copy(observations_[node.current], std::back_inserter(partition_.flow_rows));
      partition_.coupled_nodes.push_back({index, first_row, static_cast<Index>(partition_.flow_rows.size())});
    }
    for (const Index variable : {node.voltage, node.current}) {
      usages_[variable].is_used = false;
      for (const Index row : observations_[variable]) is_trunk_row_[row] = false;
    }
  }

  SparsityPattern list_trunk_variables() {
    SparsityPattern pattern;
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
  Incidence<Index> observations_;  // by the variable of their last term
  std::vector<Index> junction_rows_;
};

// A zone's load factors and deferred rows identify its partition. A coordinator's depends on its children and its
// anchors.
void describe_structure(const Problem& problem, Scope scope, std::vector<std::uint64_t>& key) {
  key.assign(1, static_cast<std::uint64_t>(scope));
  for (const Variable& variable : std::views::reverse(problem.variables)) {
    if (variable.kind != VariableKind::kLoadFactor) break;
    key.push_back(variable.get_key());
  }
  for (Index index = 0; index < problem.rows.size() && scope == Scope::kFactor; ++index) {
    if (problem.rows[index].is_deferred) key.push_back((2 * index) + (problem.rows[index].is_disputed ? 1 : 0));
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
    // A lateral's node holds coefficients, which a dispute or another version of a child changes.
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
  if (scope == Scope::kLocal) builder.select_roots();
  builder.analyze_trunk();
  check_tree_cost(*tree);
}

std::shared_ptr<const Partition> PartitionCache::get_partition(const Problem& problem, Scope scope) {
  thread_local std::vector<std::uint64_t> key;
  describe_structure(problem, scope, key);
  const std::scoped_lock lock(mutex_);
  auto entry = std::ranges::find_if(entries_, [](const auto& candidate) { return candidate.first == key; });
  if (entry == entries_.end()) {
    if (entries_.size() == kCachedPartitionCount) entries_.pop_back();
    entry = entries_.emplace(entries_.end(), key, std::make_shared<const Partition>(problem, scope));
  }
  std::rotate(entries_.begin(), entry, entry + 1);
  entries_.front().second->prefetch_data();
  return entries_.front().second;
}

}  // namespace gridse::estimation
