#include "estimation/report/switch_search.h"

#include "estimation/error_model/significance.h"
#include "estimation/level/level.h"
#include "estimation/rows/start_point.h"
#include "estimation/rows/zone_problems.h"

namespace gridse::estimation {
namespace {

// How much of the feeder's cost each hypothesis would remove.
struct ChiSquares {
  std::vector<double> injections;  // an unknown one, by vertex
  double sensor = 0;               // the best single fault
};

// Rejections hide where a wrong switch state acts. So this solves all rows of the feeder once more with the weights of
// the first sweep.
ChiSquares test_hypotheses(const std::shared_ptr<const FeederModel>& model, std::span<const grid::Reading> readings,
                           const PassSettings& settings) {
  std::vector<Problem> problems = build_zone_problems(model, readings, settings);
  set_start_point(*model, problems);
  std::vector<BorderFactor> zones;
  std::vector<const BorderFactor*> factors;
  zones.reserve(problems.size());
  factors.reserve(problems.size());
  for (Problem& problem : problems) factors.push_back(&zones.emplace_back(defer_all_rows(std::move(problem))));
  Problem problem = stack_factors(factors);
  prepare_sweeps(problem);
  const auto partition = std::make_shared<const Partition>(problem, Scope::kLocal);
  const Level level(std::move(problem), partition);
  const LevelSolution solution = level.solve({});
  ChiSquares chi_squares{std::vector<double>(model->tree.vertices.size())};
  for (std::size_t zone = 0; zone < zones.size(); ++zone) {
    for (const Index* row = level.get_problem().children[zone].rows.data();
         const RowSource& source : model->circuits[zone].rows) {
      double& chi_square = chi_squares.injections[model->tree.bus_vertices[zone][source.bus]];
      if (source.kind == RowKind::kInjection)
        chi_square = std::fmax(chi_square, solution.verdicts[*row].remaining_chi_square);
      if (source.kind < RowKind::kInjection)
        chi_squares.sensor = std::fmax(chi_squares.sensor, solution.verdicts[*row].remaining_chi_square);
      ++row;
    }
  }
  return chi_squares;
}

std::optional<Id> find_flow_in_open_branch(std::span<const ZoneSolution> zones) {
  for (const ZoneSolution& zone : zones) {
    for (const grid::Reading* next = zone.readings.data(); const grid::PlanSensor& sensor : zone.plan->sensors) {
      const grid::Reading& reading = *next++;
      if (sensor.kind != grid::SensorKind::kBranchPower || zone.plan->branches[sensor.object].is_closed()) continue;
      if (reading.origin != grid::Origin::kMeasured || !reading.is_usable(0)) continue;
      if (is_visible(reading.value[0], reading)) return zone.plan->branches[sensor.object].id;
    }
  }
  return std::nullopt;
}

// The drops of a loop do not add up, and one of its branches carries no current.
std::optional<Id> find_idle_branch_in_loop(std::span<const ZoneSolution> zones) {
  std::optional<Id> id;
  double smallest_ratio = 2 * kVisibleSigmaCount;
  for (const ZoneSolution& zone : zones) {
    for (const Verdict* verdict = zone.verdicts.data(); const RowSource& source : zone.circuit->rows) {
      if (verdict++->remaining_chi_square < kSuspectChiSquare || source.kind != RowKind::kDrop ||
          source.branch == kNoIndex)
        continue;
      const VariableSolution& current = zone.variables[zone.circuit->branch_variables[source.branch]];
      const double ratio = compute_magnitude(current.value) / current.magnitude_sigma;
      if (ratio < smallest_ratio)
        std::tie(smallest_ratio, id) = std::pair(ratio, zone.plan->branches[source.branch].id);
    }
  }
  return id;
}

}  // namespace

// A wrong state of a branch looks like an unknown injection at each of its ends.
std::optional<Id> find_wrong_switch(const std::shared_ptr<const FeederModel>& model,
                                    std::span<const ZoneSolution> zones, std::span<const grid::Reading> readings,
                                    const PassSettings& settings) {
  if (const auto id = find_flow_in_open_branch(zones)) return id;
  const FeederTree& tree = model->tree;
  const auto [chi_squares, sensor_chi_square] = test_hypotheses(model, readings, settings);
  std::optional<Id> best_id;
  double best_score = std::max({square(kVisibleSigmaCount), sensor_chi_square, std::ranges::max(chi_squares) / 2});
  for (const ZoneSolution& zone : zones) {
    for (std::size_t index = 0; const grid::PlanBranch& branch : zone.plan->branches) {
      const Index lower = tree.branch_vertices[zone.zone][index++];
      if (lower != kNoIndex && tree.vertices[lower].is_owned && !tree.vertices[lower].is_in_loop) continue;
      double score = kInfinity;
      for (const grid::BranchEnd& end : branch.ends) {
        const Index vertex = end.bus ? tree.bus_vertices[zone.zone][*end.bus] : kNoIndex;
        if (vertex != kNoIndex && tree.vertices[vertex].is_owned) score = std::min(score, chi_squares[vertex]);
      }
      if (score > best_score) std::tie(best_score, best_id) = std::pair(score, branch.id);
    }
  }
  return best_id ? best_id : find_idle_branch_in_loop(zones);
}

}  // namespace gridse::estimation
