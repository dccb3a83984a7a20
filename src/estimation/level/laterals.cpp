#include "estimation/level/laterals.h"

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <numeric>

#include "estimation/linear/incidence.h"

namespace gridse::estimation {
namespace {

// The relative difference between a current's coefficient in a balance and what its drop row implies.
constexpr double kReciprocityTolerance = 1e-12;

// Removes leaves from the graph of nodes until none is left. A node is identified by its first voltage.
class LateralFinder {
 public:
  LateralFinder(const Problem& problem, const std::vector<bool>& is_included, std::vector<bool> is_pinned)
      : problem_(problem), is_pinned_(std::move(is_pinned)), usages_(problem.variables.size()) {
    group_conductors();
    std::vector<std::pair<Index, Index>> drops;
    drops.reserve(usages_.size());
    for (Index index = 0; index < problem.rows.size(); ++index) {
      if (!is_included[index] || problem.rows[index].kind != RowKind::kDrop) continue;
      const auto terms = problem.get_terms(problem.rows[index]);
      usages_[terms[2].variable].row = index;
      usages_[terms[2].variable].missing_count =
          2 + problem.rows[index].coupling_count - problem.rows[index].mutual_count;
      for (const Term& term : terms.first(2)) drops.emplace_back(get_node(term), index);
    }
    drops_ = Incidence<Index>(usages_.size(), drops);
    std::vector<std::pair<Index, Index>> observations;
    observations.reserve(usages_.size() / 2);
    for (Index index = 0; index < problem.rows.size(); ++index) {
      if (!is_included[index]) continue;
      const Row& row = problem.rows[index];
      const auto terms = problem.get_terms(row);
      if (row.is_balance()) {
        add_balance(index);
      } else if (!has_one_branch(row)) {
        for (const Term& term : problem.get_all_terms(row)) is_pinned_[term.variable] = true;
      } else if (row.is_observation()) {
        observations.emplace_back(terms.back().variable, index);
        if (find_terminal_drop(row) != kNoIndex) terminal_flows_.push_back(index);
      }
    }
    observations_ = Incidence<Index>(usages_.size(), observations);
  }

  Laterals find_laterals(std::vector<bool>& is_included) {
    while (!peel_leaves()) {
    }
    laterals_.inner_count = laterals_.nodes.size();
    for (std::size_t index = 0; index < laterals_.inner_count; ++index) {
      const Index parent = laterals_.nodes[index].parent;
      if (usages_[parent].position == kNoIndex) append_node(parent, list_conductors(parent));
      laterals_.nodes[index].parent = usages_[parent].position;
    }
    laterals_.slots.reserve(usages_.size());
    for (const Usage& usage : usages_) laterals_.slots.push_back(usage.slot);
    for (Index index = 0; index < laterals_.nodes.size(); ++index) take_rows(index, is_included);
    laterals_.shrink_to_fit();
    return std::move(laterals_);
  }

 private:
  using Conductors = boost::container::static_vector<LateralConductor, kLargestConductorCount>;

  struct Usage {
    Index node = kNoIndex;  // of a voltage
    Index next = kNoIndex;  // the node's next voltage
    Index row = kNoIndex;   // the balance of a voltage, or the drop of a current
    // Of a current: the voltages of its drop row whose balances do not have it.
    Index missing_count = 0;
    std::uint8_t slot = 0;
    bool is_peeled = false;  // of a current
    // The others are of a node.
    bool is_irregular = false;  // it stays in the trunk, and has no laterals
    Index conductor_count = 0;
    Index drop_count = 0;       // that are not peeled
    Index position = kNoIndex;  // in Laterals::nodes
  };

  [[nodiscard]] Index get_node(const Term& term) const { return usages_[term.variable].node; }

  void group_conductors() {
    boost::unordered_flat_map<Id, Index> last_voltages;
    for (Index index = 0; const Variable& variable : problem_.variables) {
      const bool is_bus = variable.kind == VariableKind::kBusVoltage || variable.kind == VariableKind::kNeutralVoltage;
      Usage& usage = usages_[index];
      if (is_bus || variable.is_voltage()) {
        usage.node = index;
        if (is_bus && variable.conductor > 0) {
          const Index previous = std::exchange(last_voltages.try_emplace(variable.id, index).first->second, index);
          usage.node = usages_[previous].node;
          if (previous != index) usages_[previous].next = index;
        }
        usage.slot = static_cast<std::uint8_t>(usages_[usage.node].conductor_count++);
      }
      ++index;
    }
  }

  // Returns the nodes of the branch of `current`, ascending.
  [[nodiscard]] std::pair<Index, Index> get_ends(const Term& current) const {
    if (usages_[current.variable].row == kNoIndex) return {kNoIndex, kNoIndex};
    const auto terms = problem_.get_terms(problem_.rows[usages_[current.variable].row]);
    return std::minmax({get_node(terms[0]), get_node(terms[1])});
  }

  // Returns the drop row that defines the voltage of a flow, if that is a terminal's and the flow is in another branch.
  [[nodiscard]] Index find_terminal_drop(const Row& row) const {
    const auto terms = problem_.get_terms(row);
    if (!row.is_flow() || problem_.variables[terms[0].variable].kind != VariableKind::kTerminalVoltage ||
        drops_[terms[0].variable].size() != 1)
      return kNoIndex;
    const Index drop = drops_[terms[0].variable][0];
    const auto drop_terms = problem_.get_terms(problem_.rows[drop]);
    const bool is_defined = drop_terms[0].variable == terms[0].variable && has_one_branch(problem_.rows[drop]);
    return is_defined && drop_terms[2].variable != terms.back().variable ? drop : kNoIndex;
  }

  // Whether `row` is a voltage reading, the drop of a wire, or a flow at one end of a branch.
  [[nodiscard]] bool has_one_branch(const Row& row) const {
    if (row.kind == RowKind::kVoltage) return true;
    if ((row.kind != RowKind::kDrop && !row.is_flow()) || row.term_count < 2) return false;
    const auto terms = problem_.get_all_terms(row);
    const auto ends = get_ends(terms[row.term_count - 1]);
    const Index drop = find_terminal_drop(row);
    const Index end = get_node(drop == kNoIndex ? terms[0] : problem_.get_terms(problem_.rows[drop])[1]);
    return std::ranges::all_of(terms, [&](const Term& term) {
      const Index node = &term == terms.data() ? end : get_node(term);
      if (node == kNoIndex) return get_ends(term) == ends;
      return (node == ends.first || node == ends.second) && (row.kind == RowKind::kDrop || node == end);
    });
  }

  // The smoother takes the coefficients of a current in the balances from its drop row.
  [[nodiscard]] bool is_reciprocal(const Term& current, Index voltage) const {
    if (usages_[current.variable].row == kNoIndex) return false;
    const auto terms = problem_.get_all_terms(problem_.rows[usages_[current.variable].row]);
    const auto term = std::ranges::find(terms, voltage, &Term::variable);
    return term != terms.end() && compute_squared_magnitude(current.coefficient + std::conj(term->coefficient)) <=
                                      square(kReciprocityTolerance) * compute_squared_magnitude(current.coefficient);
  }

  void add_balance(Index index) {
    const Row& row = problem_.rows[index];
    const auto terms = problem_.get_all_terms(row);
    const Index voltage = terms[0].variable;
    Usage& node = usages_[get_node(terms[0])];
    node.is_irregular |= std::exchange(usages_[voltage].row, index) != kNoIndex;
    if (row.load_factor != kNoIndex) is_pinned_[voltage] = true;
    for (const Term& term : terms.subspan(1)) {
      if (get_node(term) == get_node(terms[0])) continue;
      if (get_node(term) == kNoIndex && is_reciprocal(term, voltage)) {
        --usages_[term.variable].missing_count;
      } else {
        is_pinned_[voltage] = is_pinned_[term.variable] = true;
        node.is_irregular |= get_node(term) != kNoIndex;
      }
    }
  }

  // Returns none unless each conductor of `node` has one balance, in which all voltages are the node's.
  [[nodiscard]] Conductors list_conductors(Index node) const {
    Conductors conductors;
    if (usages_[node].is_irregular || usages_[node].conductor_count > kLargestConductorCount) return {};
    for (Index voltage = node; voltage != kNoIndex; voltage = usages_[voltage].next) {
      if (usages_[voltage].row == kNoIndex) return {};
      conductors.push_back({voltage, usages_[voltage].row});
    }
    return conductors;
  }

  LateralNode& append_node(Index node, const Conductors& conductors) {
    usages_[node].position = laterals_.nodes.size();
    laterals_.nodes.push_back({.first_conductor = static_cast<Index>(laterals_.conductors.size()),
                               .offset = static_cast<Index>(laterals_.state_size),
                               .conductor_count = static_cast<std::uint8_t>(conductors.size())});
    laterals_.conductors.insert(laterals_.conductors.end(), conductors.begin(), conductors.end());
    laterals_.state_size += get_state_size(conductors.size());
    return laterals_.nodes.back();
  }

  // A leaf has one wire for each conductor, and all lead to one parent. Returns that, or kNoIndex.
  Index peel_leaf(Index node) {
    Conductors conductors = list_conductors(node);
    if (conductors.empty() || usages_[node].drop_count != conductors.size()) return kNoIndex;
    Index parent = kNoIndex;
    for (const Index index : drops_[node]) {
      const auto terms = problem_.get_all_terms(problem_.rows[index]);
      const Index current = terms[2].variable;
      if (usages_[current].is_peeled) continue;
      const std::uint8_t own_term = get_node(terms[0]) == node ? 0 : 1;
      const Term& other = terms[1 - own_term];
      LateralConductor& conductor = conductors[usages_[terms[own_term].variable].slot];
      if (is_pinned_[current] || is_pinned_[conductor.voltage] || usages_[current].missing_count != 0 ||
          conductor.current != kNoIndex || (parent != kNoIndex && parent != get_node(other)) ||
          std::ranges::count_if(terms, [&](const Term& term) { return get_node(term) == node; }) != 1)
        return kNoIndex;
      parent = get_node(other);
      conductor = {conductor.voltage, conductor.balance_row, current, index, own_term, usages_[other.variable].slot};
    }
    if (list_conductors(parent).empty()) return kNoIndex;
    for (const LateralConductor& conductor : conductors) {
      usages_[conductor.current].is_peeled = true;
      usages_[conductor.current].slot = usages_[conductor.voltage].slot;
    }
    append_node(node, conductors).parent = parent;
    usages_[node].drop_count = 0;
    usages_[parent].drop_count -= conductors.size();
    return parent;
  }

  // The balances of a junction are one block of the QR, which can be split only if it has one conductor.
  [[nodiscard]] bool is_wide_junction(Index node) const {
    const Usage& usage = usages_[node];
    if (usage.position != kNoIndex || usage.conductor_count == 1) return false;
    std::size_t variable_count = usage.conductor_count;
    for (const LateralConductor& conductor : list_conductors(node)) {
      const Row& row = problem_.rows[conductor.balance_row];
      variable_count += row.load_factor == kNoIndex ? 0 : 1;
      for (const Term& term : problem_.get_terms(row).subspan(1))
        variable_count += usages_[term.variable].is_peeled ? 0 : 1;
    }
    return variable_count > kSplitBlockSize;
  }

  // Returns false if it has to be repeated, because a junction turned out too wide, or the trunk needs a terminal.
  bool peel_leaves() {
    laterals_ = {};
    laterals_.nodes.reserve(usages_.size() / 2);
    laterals_.conductors.reserve(usages_.size() / 2);
    std::vector<Index> queue;
    queue.reserve(usages_.size() / 2);
    for (Index index = 0; Usage & usage : usages_) {
      usage.is_peeled = false;
      usage.position = kNoIndex;
      usage.drop_count = drops_[index].size();
      if (usage.node == index && usage.drop_count == usage.conductor_count) queue.push_back(index);
      ++index;
    }
    for (std::size_t next = 0; next < queue.size(); ++next) {  // NOLINT(modernize-loop-convert): the queue grows
      const Index parent = peel_leaf(queue[next]);
      if (parent != kNoIndex && usages_[parent].drop_count == usages_[parent].conductor_count) queue.push_back(parent);
    }
    bool is_final = true;
    for (const Index row : terminal_flows_) {
      const auto terms = problem_.get_terms(problem_.rows[row]);
      if (usages_[terms.back().variable].is_peeled || usages_[terms[0].variable].position == kNoIndex) continue;
      is_pinned_[terms[0].variable] = true;
      is_final = false;
    }
    for (const LateralNode& node : laterals_.nodes) {
      if (!is_wide_junction(node.parent)) continue;
      usages_[node.parent].is_irregular = true;
      is_final = false;
    }
    return is_final;
  }

  void take_rows(Index index, std::vector<bool>& is_included) {
    LateralNode& node = laterals_.nodes[index];
    const auto first_flow_row = static_cast<Index>(laterals_.flow_rows.size());
    bool is_coupled = false;
    for (const LateralConductor& conductor : laterals_.get_conductors(node)) {
      is_included[conductor.balance_row] = false;
      for (const Index row : observations_[conductor.voltage]) {
        laterals_.voltage_rows.push_back(locate_voltage(node, usages_[conductor.voltage].slot, row));
        is_included[row] = false;
      }
      if (index >= laterals_.inner_count) continue;
      is_included[conductor.drop_row] = false;
      for (const Index row : observations_[conductor.current]) {
        laterals_.flow_rows.push_back({row, find_terminal_drop(problem_.rows[row])});
        is_included[row] = false;
      }
      const Row& drop = problem_.rows[conductor.drop_row];
      const auto terms = problem_.get_terms(drop);
      is_coupled |= drop.is_transformer() || drop.coupling_count > drop.mutual_count || terms[0].coefficient != 1.0 ||
                    terms[1].coefficient != -1.0;
    }
    if (!is_coupled && first_flow_row == laterals_.flow_rows.size()) {
      const LateralConductor& first = laterals_.get_conductors(node)[0];
      node.is_terminal = index < laterals_.inner_count && first.own_term == 0 &&
                         problem_.variables[first.current].kind == VariableKind::kTerminalCurrent;
      node.is_line = index < laterals_.inner_count && !node.is_terminal && node.conductor_count == 1 &&
                     !problem_.rows[first.drop_row].is_neutral;
      return;
    }
    node.coupling = laterals_.couplings.size();
    laterals_.couplings.push_back({index, first_flow_row, static_cast<Index>(laterals_.flow_rows.size())});
  }

  const Problem& problem_;
  std::vector<bool> is_pinned_;
  std::vector<Usage> usages_;          // by variable
  Incidence<Index> drops_;             // by node
  Incidence<Index> observations_;      // by the variable of their last term
  std::vector<Index> terminal_flows_;  // the rows that have a terminal's drop (find_terminal_drop)
  Laterals laterals_;
};

}  // namespace

Laterals::Laterals(const Problem& problem, std::vector<bool>& is_included, std::vector<bool> is_pinned)
    : Laterals(LateralFinder(problem, is_included, std::move(is_pinned)).find_laterals(is_included)) {}

VoltageEntry locate_voltage(const LateralNode& node, std::size_t slot, Index index) {
  const std::size_t first = node.offset + (kUnknownsPerConductor * slot);
  return {index, static_cast<Index>(first + (kUnknownsPerConductor * slot * node.get_stride())),
          static_cast<Index>(first + (node.get_size() * node.get_stride())), static_cast<Index>(node.get_stride())};
}

}  // namespace gridse::estimation
