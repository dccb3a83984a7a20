#include "estimation/hypotheses/flow_faults.h"

#include <map>

#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/priors.h"

namespace gridse::estimation {
namespace {

// Returns the most probable form of the fault of each flow reading whose forms together are probable. If that
// is the fault of one phase, the readings may not refute one of the whole sensor either.
std::vector<const ScoredCandidate*> list_flow_faults(const Selection& selection) {
  std::vector<const ScoredCandidate*> faults;
  for (const Competition& competition : selection.competitions) {
    std::map<Index, std::pair<const ScoredCandidate*, double>> probabilities;  // by node
    for (const ScoredCandidate& score : competition.candidates) {
      if (!is_flow_fault(*score.candidate)) continue;
      probabilities.try_emplace(score.candidate->node, &score, 0).first->second.second +=
          compute_exponential(score.log_evidence - competition.log_evidence);
    }
    for (const auto& [node, entry] : probabilities) {
      if (entry.second <= kSuspectProbability) continue;
      faults.push_back(entry.first);
      const Cause& cause = *entry.first->candidate->cause;
      const auto ganged = std::ranges::find_if(competition.candidates, [&](const ScoredCandidate& score) {
        return score.candidate->excludes(*entry.first->candidate) &&
               score.candidate->cause->conductor < cause.conductor;
      });
      if (ganged != competition.candidates.end()) faults.push_back(&*ganged);
    }
  }
  return faults;
}

FlowAlternative compute_alternative(const FeederModel& model, const HypothesisTable& table,
                                    const ScoredCandidate& fault) {
  const Fit fit = fault.create_fit();
  const std::vector<Complex> exports = fit.compute_exports();
  FlowAlternative alternative;
  for (Index index = 0; const FeederTree::Vertex& vertex : model.tree.vertices) {
    alternative.currents.push_back(static_cast<float>(compute_magnitude(exports[index] * vertex.current_factor) /
                                                      std::sqrt(table.states[index].squared_magnitude)));
    ++index;
  }
  const Index node = fault.candidate->node;
  Hypothesis probe;
  for (const Index component : {0, 1}) probe.add_observation({{get_unknown(node, kExport, component), 1}}, 0, 1);
  const AugmentedMatrix posterior = fit.predict_values(probe);
  const double sigma = std::sqrt(std::abs(posterior[0][0] + posterior[1][1]));
  alternative.shift_scale +=
      std::fmin(kAlternativeSigmaCount * sigma / compute_magnitude(exports[node] - table.states[node].export_power),
                kArbitraryLoadRatio - 1);
  return alternative;
}

void cover_shift(double shift, VariableSolution& current) {
  current.magnitude_sigma = std::fmax(current.magnitude_sigma, shift / kAlternativeSigmaCount);
}

}  // namespace

AlternativeCurrents describe_flow_faults(const FeederModel& model, const HypothesisTable& table,
                                         const Selection& selection, Problem& problem) {
  AlternativeCurrents alternatives;
  for (const ScoredCandidate* const fault : list_flow_faults(selection))
    alternatives.push_back(compute_alternative(model, table, *fault));
  if (alternatives.empty()) return alternatives;
  for (const FeederBorder& border : model.borders) {
    // The table does not know the flow to a feeder below, or through a tie.
    if (model.tree.vertices[border.own_vertex].parent != border.foreign_vertex) continue;
    const std::uint64_t key = model.circuits[border.zone].variables[border.current].get_key();
    const auto variable = std::ranges::find(problem.variables, key, &Variable::get_key);
    if (variable == problem.variables.end()) continue;
    const double magnitude = compute_magnitude(problem.values[variable - problem.variables.begin()]);
    double shift = 0;
    for (const auto& [currents, shift_scale] : alternatives)
      shift = std::fmax(shift, shift_scale * std::abs(currents[border.own_vertex] - magnitude));
    variable->evidence.current_shift = static_cast<float>(shift);
  }
  return alternatives;
}

void cover_flow_faults(const FeederModel& model, const AlternativeCurrents& alternatives, ZoneSolution& zone) {
  for (const FeederBorder& border : std::ranges::equal_range(model.borders, zone.zone, {}, &FeederBorder::zone)) {
    VariableSolution& current = zone.variables[border.current];
    cover_shift(current.evidence.current_shift, current);
  }
  if (alternatives.empty()) return;
  for (std::size_t branch = 0; const Index vertex : model.tree.branch_vertices[zone.zone]) {
    const Index current = zone.circuit->branch_variables[branch++];
    if (vertex == kNoIndex || current == kNoIndex || !model.tree.vertices[vertex].is_owned ||
        !model.tree.vertices[model.tree.vertices[vertex].parent].is_owned)
      continue;
    VariableSolution& solution = zone.variables[current];
    for (const auto& [currents, shift_scale] : alternatives)
      cover_shift(shift_scale * std::abs(currents[vertex] - compute_magnitude(solution.value)), solution);
  }
}

}  // namespace gridse::estimation
