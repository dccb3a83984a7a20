#include "estimation/hypotheses/outages.h"

#include <boost/container/flat_set.hpp>
#include <map>
#include <set>

#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/priors.h"

namespace gridse::estimation {
namespace {

// Whether the other side of `border` may be the only supply of this one. A tree that has neither the feeder's head nor
// a source at its root can be supplied through any border.
bool is_dependent(const FeederModel& model, const FeederBorder& border) {
  const Index root = model.tree.vertices[border.own_vertex].root;
  if (root == border.foreign_vertex) return true;
  return !model.tree.vertices[root].is_owned &&
         std::ranges::none_of(model.tree.vertices, [&](const FeederTree::Vertex& vertex) {
           return vertex.parent == root && vertex.branch->id == model.plan->id;
         });
}

// The generators of a subtree that read zero are one observation. The others of its tree tell how probable that is with
// supply: certain if none of those runs, as at night. Plants of one kind cluster, so idle ones weigh more than their
// share.
void add_idle_generators(const GeneratorReadings& tree, SupplyReadings& supply) {
  const GeneratorReadings& own = supply.generators;
  const int running_count = tree.running_count - own.running_count;
  const int idle_count = tree.idle_count - own.idle_count;
  supply.has_load |= running_count > idle_count ? own.has_generator : false;
  if (own.idle_log_ratio > 0)
    supply.log_ratio += std::min(own.idle_log_ratio, compute_logarithm(1 + (running_count / square(idle_count + 1.0))));
}

// What the subtree of a node says with the neighbors at the feeder's borders.
struct BorderSupplies {
  ScratchVector<SupplyReadings> supplies;  // by node
  std::map<Index, double> upstream_odds;   // by root: of an outage in the feeders that supply it

  BorderSupplies(const FeederModel& model, const HypothesisTable& table, std::span<const BorderEntry> borders)
      : supplies(table.supplies) {
    boost::container::small_flat_set<Index, 16> dependent_nodes;
    for (const auto& [border, evidence] : borders) {
      const SideEvidence& neighbor = evidence.sides[1 - border->own_end];
      const TableNode& foreign = table.nodes[border->foreign_vertex];
      if (neighbor.outage_odds != 0 && is_dependent(model, *border))
        upstream_odds[foreign.root] += neighbor.outage_odds;
      if (foreign.parent == kNoIndex || !neighbor.is_dependent) continue;
      const bool is_new = dependent_nodes.insert(border->foreign_vertex).second;
      for (Index node = border->foreign_vertex; node != kNoIndex; node = table.nodes[node].parent) {
        supplies[node].tie_count -= is_new ? 1 : 0;
        supplies[node].log_ratio += neighbor.outage_log_ratio;
      }
    }
  }

  [[nodiscard]] double get_upstream_odds(Index node) const {
    const auto entry = upstream_odds.find(node);
    return entry == upstream_odds.end() ? 0 : entry->second;
  }
};

bool has_zero_reading(const SupplyReadings& supply) {
  return supply.log_ratio > kSupportingLogRatio || supply.has_zero_flow || supply.has_inner_zero_flow;
}

bool is_refuted(const SupplyReadings& supply) { return supply.log_ratio < -kSupportingLogRatio; }

// Returns the prior odds that `node` loses its supply, or 0 if the readings of its subtree refute that.
double compute_outage_odds(const TableNode& node, const SupplyReadings& supply, double upstream_odds) {
  if (is_refuted(supply) && !(upstream_odds > 0)) return 0;
  // The model makes a zero flow improbable even toward a tie, or without any load. Another reading must show those.
  if ((supply.tie_count > 0 || !supply.has_load) && supply.log_ratio < kSupportingLogRatio && upstream_odds == 0)
    return 0;
  double odds = node.parent != kNoIndex || node.is_owned ? kOpeningOdds : 0;
  if (supply.tie_count > 0 || node.is_in_loop) odds *= kOpeningOdds;
  return upstream_odds > 0 ? odds + upstream_odds : odds;
}

// A free injection at the node `index` leaves it an export of 0 with the standard deviation `sigma`.
Cut create_cut(Index index, const TableNode& node, double sigma) {
  return {index, kBalanceMultiplier, kHighestLoading * node.capacity, square(sigma)};
}

// A free injection cancels the flow into a subtree without supply, and each flow inside that reads zero or a backfeed.
// By node: the cuts of the flows in its subtree that read zero or little. A cut inside another needs its columns.
class InnerCuts {
 public:
  explicit InnerCuts(const HypothesisTable& table) : table_(table) {}

  // Returns null if there is none.
  [[nodiscard]] Member find_cuts(Index node) const {
    const auto entry = cuts_.find(node);
    return entry == cuts_.end() ? nullptr : entry->second;
  }

  // Gives the parent of the node `index` the cuts of that node, with one more if its own flow reads zero or little.
  void pass_to_parent(Index index) {
    constexpr std::size_t kEquationLimit = 8;
    constexpr int kSolvedCutLimit = 8;
    const TableNode& node = table_.nodes[index];
    const SupplyReadings& supply = table_.supplies[index];
    if (cuts_.contains(node.parent)) return;
    const Member cuts = find_cuts(index);
    if (!supply.has_zero_flow && supply.backfeed_sigma == 0) {
      if (cuts) cuts_.emplace(node.parent, cuts);
      return;
    }
    Hypothesis extended = cuts ? *cuts : Hypothesis();
    if (extended.equations.size() >= kEquationLimit || ++solved_count_ > kSolvedCutLimit) return;
    create_cut(index, node, supply.has_zero_flow ? kPowerFloor * node.capacity : supply.backfeed_sigma)
        .append_equations(extended);
    cuts_.emplace(node.parent, solve_columns(table_.model, std::move(extended)));
  }

 private:
  const HypothesisTable& table_;
  std::map<Index, Member> cuts_;
  int solved_count_ = 0;
};

// `inner_cuts` may be null. A root has no flow to cut.
Change create_outage(Index index, const TableNode& node, double log_weight, const Member& inner_cuts) {
  Change outage{create_cut(index, node, kPowerFloor * node.capacity), log_weight};
  // The feeder beyond a border names its branch.
  if (node.parent != kNoIndex && node.is_owned) outage.branch_id = node.branch_id;
  if (!inner_cuts && node.parent != kNoIndex) return outage;
  Hypothesis equations = inner_cuts ? *inner_cuts : Hypothesis();
  if (node.parent != kNoIndex) outage.cut.append_equations(equations);
  outage.equations = std::make_shared<const Hypothesis>(std::move(equations));
  return outage;
}

Outages list_outages(const FeederModel& model, const HypothesisTable& table, const BorderSupplies& readings) {
  Outages outages{.has_zero_reading = std::vector<bool>(table.nodes.size())};
  InnerCuts inner_cuts(table);
  for (auto index = static_cast<Index>(model.tree.vertices.size()); index-- > 0;) {
    const TableNode& node = table.nodes[index];
    const SupplyReadings& supply = readings.supplies[index];
    const double upstream_odds = node.parent == kNoIndex ? readings.get_upstream_odds(index) : 0;
    const double odds = compute_outage_odds(node, supply, upstream_odds);
    if (odds == 0 || !node.is_energized) continue;
    outages.changes.push_back(create_outage(
        index, node, compute_logarithm(odds) + supply.log_ratio + supply.flow_log_ratio, inner_cuts.find_cuts(index)));
    outages.has_zero_reading[index] = has_zero_reading(supply) || upstream_odds > 0;
    if (node.parent != kNoIndex) inner_cuts.pass_to_parent(index);
  }
  return outages;
}

// Returns by node the log odds of its outage, for those above a border that have a zero reading.
std::map<Index, double> score_border_outages(const FeederModel& model, const HypothesisTable& table,
                                             const Explanation& explanation) {
  // Only the neighbors know whether they depend on this feeder, and only those that do use its odds.
  std::vector<BorderEntry> borders;
  std::set<Index> nodes;
  for (const FeederBorder& border : model.borders) {
    borders.emplace_back(&border, BorderEvidence()).second.sides[1 - border.own_end].is_dependent = true;
    for (Index node = border.own_vertex; node != kNoIndex; node = table.nodes[node].parent) {
      // No neighbor has reported an outage yet.
      const SupplyReadings& supply = table.supplies[node];
      if (has_zero_reading(supply) && !is_refuted(supply)) nodes.insert(node);
    }
  }
  if (nodes.empty()) return {};
  Outages outages = list_outages(model, table, BorderSupplies(model, table, borders));
  std::erase_if(outages.changes, [&](const Change& outage) { return !nodes.contains(outage.cut.node); });
  std::map<Index, double> log_odds;
  const FittedExplanation reported{explanation};
  for (const ScoredChange& score : score_changes(explanation.anomalies, reported, outages.changes))
    log_odds[score.change->cut.node] = score.log_evidence - reported.fit.get_log_evidence();
  return log_odds;
}

// Raises the odds at the borders that `child` supplies from its border `supply`. Returns whether any have changed.
bool raise_downstream_odds(const Child& child, const Variable& supply, float odds,
                           std::span<VariableSolution> variables) {
  bool has_changed = false;
  for (auto index = child.variables.begin(); const Variable& variable : child.factor->variables) {
    auto& sides = variables[*index++].evidence.sides;
    if (&variable == &supply || variable.fragment != supply.fragment || variable.conductor != supply.conductor)
      continue;
    // Both sides of a border can be dependent, as between the parts of a split feeder.
    const auto is_dependent_neighbor = [&](std::size_t end) {
      return sides[end].is_dependent && !variable.evidence.sides[end].is_dependent;
    };
    const std::size_t own_end = is_dependent_neighbor(0) ? 1 : 0;
    if (!is_dependent_neighbor(1 - own_end) || odds <= sides[own_end].outage_odds) continue;
    sides[own_end].outage_odds = odds;
    has_changed = true;
  }
  return has_changed;
}

bool pass_outage_through_feeder(const Child& child, std::span<VariableSolution> variables) {
  bool has_changed = false;
  for (auto index = child.variables.begin(); const Variable& variable : child.factor->variables) {
    const BorderEvidence& merged = variables[*index++].evidence;
    for (const std::size_t end : {0, 1}) {
      const SideEvidence& own = variable.evidence.sides[end];
      if (const float odds = merged.sides[1 - end].outage_odds;
          odds > 0 && own.is_dependent && own.outage_log_ratio >= -kSupportingLogRatio)
        has_changed |= raise_downstream_odds(child, variable, odds, variables);
    }
  }
  return has_changed;
}

}  // namespace

void pass_outages_downstream(const Problem& problem, std::span<VariableSolution> variables) {
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const Child& child : problem.children)
      has_changed |= !child.factor->has_many_feeders && pass_outage_through_feeder(child, variables);
  }
}

void sum_supply_readings(std::span<const TableNode> nodes, std::span<SupplyReadings> supplies) {
  for (std::size_t node = supplies.size(); node-- > 0;) {
    if (nodes[node].parent == kNoIndex) continue;
    const SupplyReadings& own = supplies[node];
    SupplyReadings& parent = supplies[nodes[node].parent];
    parent.log_ratio += own.log_ratio;
    parent.flow_log_ratio += own.flow_log_ratio;
    parent.has_inner_zero_flow |= own.has_zero_flow || own.has_inner_zero_flow;
    parent.has_load |= own.has_load;
    parent.tie_count += own.tie_count;
    parent.generators.idle_log_ratio += own.generators.idle_log_ratio;
    parent.generators.running_count += own.generators.running_count;
    parent.generators.idle_count += own.generators.idle_count;
    parent.generators.has_generator |= own.generators.has_generator;
  }
  for (std::size_t node = 0; node < supplies.size(); ++node)
    add_idle_generators(supplies[nodes[node].root].generators, supplies[node]);
}

Outages list_outages(const FeederModel& model, const HypothesisTable& table, std::span<const BorderEntry> borders) {
  return list_outages(model, table, BorderSupplies(model, table, borders));
}

void describe_supply(const FeederModel& model, const HypothesisTable& table, const Explanation& explanation,
                     Problem& feeder_problem) {
  const std::map<Index, double> log_odds = score_border_outages(model, table, explanation);
  for (const FeederBorder& border : model.borders) {
    const auto variable = std::ranges::find(
        feeder_problem.variables, model.circuits[border.zone].variables[border.current].get_key(), &Variable::get_key);
    if (variable == feeder_problem.variables.end()) continue;
    double log_total = -kInfinity;
    for (Index node = border.own_vertex; node != kNoIndex && !log_odds.empty(); node = table.nodes[node].parent) {
      if (log_odds.contains(node)) log_total = add_logarithms(log_total, log_odds.at(node));
    }
    SideEvidence& side = variable->evidence.sides[border.own_end];
    side.is_dependent = is_dependent(model, border);
    const Index root = model.tree.vertices[border.own_vertex].root;
    const bool is_root = root == border.foreign_vertex;
    side.outage_log_ratio =
        static_cast<float>(is_root && log_total > -kInfinity ? log_total - compute_logarithm(kOpeningOdds)
                                                             : table.supplies[root].log_ratio);
    if (!is_root) side.outage_odds = static_cast<float>(compute_exponential(std::min(log_total, kLargestLogOdds)));
  }
}

}  // namespace gridse::estimation
