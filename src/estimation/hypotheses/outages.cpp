#include "estimation/hypotheses/outages.h"

#include <map>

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
  if (!own.has_generator && own.idle_count == 0) return;
  const int running_count = tree.running_count - own.running_count;
  const int idle_count = tree.idle_count - own.idle_count;
  supply.has_load |= own.has_generator && running_count > idle_count;
  if (own.idle_log_ratio > 0)
    supply.log_ratio += std::min(own.idle_log_ratio, compute_logarithm(1 + (running_count / square(idle_count + 1.0))));
}

// Returns by node what its subtree says, with the neighbors at `borders`.
std::vector<SupplyReadings> sum_supply_readings(const FeederModel& model, const HypothesisTable& table,
                                                std::span<const BorderEntry> borders) {
  std::vector<SupplyReadings> supplies = table.supplies;
  for (const auto& [border, evidence] : borders) {
    const SideEvidence& neighbor = evidence.sides[1 - border->own_end];
    const FeederTree::Vertex& vertex = model.tree.vertices[border->foreign_vertex];
    if (is_dependent(model, *border)) supplies[vertex.root].upstream_odds += neighbor.outage_odds;
    if (vertex.parent == kNoIndex || !neighbor.is_dependent) continue;
    supplies[border->foreign_vertex].has_tie = false;
    supplies[border->foreign_vertex].log_ratio += neighbor.outage_log_ratio;
  }
  for (std::size_t node = supplies.size(); node-- > 0;) {
    const Index parent = table.nodes[node].parent;
    if (parent == kNoIndex) continue;
    supplies[parent].log_ratio += supplies[node].log_ratio;
    supplies[parent].flow_log_ratio += supplies[node].flow_log_ratio;
    supplies[parent].has_inner_zero_flow |= supplies[node].has_zero_flow || supplies[node].has_inner_zero_flow;
    supplies[parent].has_load |= supplies[node].has_load;
    supplies[parent].has_tie |= supplies[node].has_tie;
    GeneratorReadings& generators = supplies[parent].generators;
    generators.idle_log_ratio += supplies[node].generators.idle_log_ratio;
    generators.running_count += supplies[node].generators.running_count;
    generators.idle_count += supplies[node].generators.idle_count;
    generators.has_generator |= supplies[node].generators.has_generator;
  }
  for (std::size_t node = 0; node < supplies.size(); ++node)
    add_idle_generators(supplies[table.nodes[node].root].generators, supplies[node]);
  return supplies;
}

// Returns the prior odds that `node` loses its supply, or 0 if the readings of its subtree refute that.
double compute_outage_odds(const FeederTree::Vertex& vertex, const SupplyReadings& supply) {
  // The model makes a zero flow improbable even toward a tie, or without any load. Another reading must show those.
  if ((supply.has_tie || !supply.has_load) && supply.log_ratio < kSupportingLogRatio && supply.upstream_odds == 0)
    return 0;
  double odds = vertex.parent != kNoIndex || vertex.is_owned ? kOpeningOdds : 0;
  if (supply.has_tie || vertex.is_in_loop) odds *= kOpeningOdds;
  if (supply.upstream_odds > 0) return odds + supply.upstream_odds;
  return supply.log_ratio < -kSupportingLogRatio ? 0 : odds;
}

// A free injection at the node `index` leaves it an export of 0 with the standard deviation `sigma`.
void add_cut(Index index, const TableNode& node, double sigma, Hypothesis& cut) {
  for (Index component = 0; component < 2; ++component) {
    cut.add_free_term({{get_unknown(index, kBalanceMultiplier, component), 1}}, kHighestLoading * node.capacity);
    cut.add_observation({{get_unknown(index, kExport, component), 1}}, 0, square(sigma));
  }
}

}  // namespace

// A free injection cancels the flow into a subtree without supply, and each flow inside that reads zero or a backfeed.
Outages list_outages(const FeederModel& model, const HypothesisTable& table, std::span<const BorderEntry> borders) {
  // A cut inside another needs its columns.
  constexpr std::size_t kInnerEquationLimit = 8;
  constexpr int kSolvedCutLimit = 8;
  const std::vector<SupplyReadings> supplies = sum_supply_readings(model, table, borders);
  int solved_count = 0;
  Outages outages{.has_zero_reading = std::vector<bool>(table.nodes.size())};
  std::map<Index, Hypothesis> inner_cuts;
  // Gives the parent of `index` the cuts of its subtree, `cut`, with one more if its own flow reads zero or little.
  const auto pass_inner_cut = [&](Index index, const Hypothesis& cut) {
    const TableNode& node = table.nodes[index];
    const SupplyReadings& supply = supplies[index];
    if (inner_cuts.contains(node.parent)) return;
    if (!supply.has_zero_flow && supply.backfeed_sigma == 0) {
      if (!cut.equations.empty()) inner_cuts.emplace(node.parent, cut);
    } else if (cut.equations.size() < kInnerEquationLimit && ++solved_count <= kSolvedCutLimit) {
      Hypothesis extended = cut;
      add_cut(index, node, supply.has_zero_flow ? kPowerFloor * node.capacity : supply.backfeed_sigma, extended);
      inner_cuts.emplace(node.parent, *solve_columns(table.model, std::move(extended)));
    }
  };
  for (auto index = static_cast<Index>(model.tree.vertices.size()); index-- > 0;) {
    const TableNode& node = table.nodes[index];
    const SupplyReadings& supply = supplies[index];
    const double odds = compute_outage_odds(model.tree.vertices[index], supply);
    if (odds == 0 || !node.is_energized) continue;
    const auto inner = inner_cuts.find(index);
    Hypothesis cut = inner == inner_cuts.end() ? Hypothesis() : std::move(inner->second);
    if (node.parent != kNoIndex) {
      pass_inner_cut(index, cut);
      add_cut(index, node, kPowerFloor * node.capacity, cut);
      // The feeder beyond a border names its branch.
      if (model.tree.vertices[index].is_owned) cut.cause = {CauseKind::kOpenBranch, node.branch->id};
    }
    cut.node = index;
    cut.log_weight += compute_logarithm(odds) + supply.log_ratio + supply.flow_log_ratio;
    outages.hypotheses.push_back(std::move(cut));
    outages.has_zero_reading[index] = supply.log_ratio > kSupportingLogRatio || supply.has_zero_flow ||
                                      supply.has_inner_zero_flow || supply.upstream_odds > 0;
  }
  return outages;
}

void describe_supply(const FeederModel& model, const HypothesisTable& table, const Explanation& explanation,
                     Problem& feeder_problem) {
  // Only the neighbors know whether they depend on this feeder, and only those that do use its odds.
  std::vector<BorderEntry> borders;
  std::vector<bool> is_at_border(table.nodes.size());
  for (const FeederBorder& border : model.borders) {
    borders.emplace_back(&border, BorderEvidence()).second.sides[1 - border.own_end].is_dependent = true;
    for (Index node = border.own_vertex; node != kNoIndex; node = table.nodes[node].parent) is_at_border[node] = true;
  }
  Outages outages = list_outages(model, table, borders);
  std::erase_if(outages.hypotheses, [&](const Hypothesis& outage) {
    return !is_at_border[outage.node] || !outages.has_zero_reading[outage.node];
  });
  std::vector<double> log_odds(table.nodes.size(), -kInfinity);
  const FittedExplanation reported{explanation};
  for (const ScoredCandidate& score : score_changes(explanation.anomalies, reported, outages.hypotheses))
    log_odds[score.candidate->node] = score.log_evidence - reported.fit.get_log_evidence();
  const std::vector<SupplyReadings> supplies = sum_supply_readings(model, table, borders);
  for (const FeederBorder& border : model.borders) {
    const auto variable = std::ranges::find(
        feeder_problem.variables, model.circuits[border.zone].variables[border.current].get_key(), &Variable::get_key);
    if (variable == feeder_problem.variables.end()) continue;
    double log_total = -kInfinity;
    for (Index node = border.own_vertex; node != kNoIndex; node = table.nodes[node].parent)
      log_total = add_logarithms(log_total, log_odds[node]);
    SideEvidence& side = variable->evidence.sides[border.own_end];
    side.is_dependent = is_dependent(model, border);
    const Index root = model.tree.vertices[border.own_vertex].root;
    const bool is_root = root == border.foreign_vertex;
    side.outage_log_ratio = static_cast<float>(
        is_root && log_total > -kInfinity ? log_total - compute_logarithm(kOpeningOdds) : supplies[root].log_ratio);
    if (!is_root) side.outage_odds = static_cast<float>(compute_exponential(std::min(log_total, kLargestLogOdds)));
  }
}

}  // namespace gridse::estimation
