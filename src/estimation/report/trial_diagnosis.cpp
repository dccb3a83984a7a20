#include "estimation/report/trial_diagnosis.h"

#include <functional>
#include <map>
#include <ranges>
#include <set>

#include "common/disjoint_sets.h"

namespace gridse::estimation {
namespace {

constexpr int kClusterSize = 3;
constexpr int kRejectionHopCount = 3;
// Bounds the number of trial solutions times the feeder's buses, to about 30 ms.
constexpr std::size_t kTrialBusLimit = 10'000;
constexpr double kExplainedCostFraction = 0.25;

// Removes leaves until only the loops, and the paths between them, remain.
std::vector<Id> find_loop_branches(const FeederEvidence& evidence) {
  std::map<std::pair<Id, grid::BranchKind>, FeederEvidence::ClosedBranch> branches;
  std::vector<std::vector<Index>> neighbors(evidence.buses.size());
  for (const FeederEvidence::ClosedBranch& entry : evidence.closed_branches) {
    if (!branches.try_emplace({entry.branch->id, entry.branch->kind}, entry).second) continue;
    neighbors[entry.from].push_back(entry.to);
    neighbors[entry.to].push_back(entry.from);
  }
  for (Index first = 0; first < neighbors.size(); ++first) {
    for (Index leaf = first; neighbors[leaf].size() == 1;) {
      const Index parent = neighbors[leaf][0];
      neighbors[leaf].clear();
      std::erase(neighbors[parent], leaf);
      leaf = parent;
    }
  }
  std::vector<Id> ids;
  for (const auto& [key, entry] : branches) {
    if (!neighbors[entry.from].empty() && !neighbors[entry.to].empty()) ids.push_back(key.first);
  }
  return ids;
}

std::vector<bool> mark_rejection_clusters(const FeederEvidence& evidence) {
  DisjointSets clusters(evidence.buses.size());
  std::vector<int> counts(evidence.buses.size());
  // A phasor unit's angle and current fail together with its magnitude or its clock, which is one fault.
  for (const auto& [kind, cause, vertex] : evidence.rejections) {
    if (kind != MeasurementKind::kAngle && kind != MeasurementKind::kGlobalCurrent) ++counts[vertex];
  }
  for (const auto& [branch, from, to] : evidence.closed_branches) {
    if (counts[from] > 0 && counts[to] > 0) clusters.merge_sets(from, to);
  }
  std::vector<int> totals(counts.size());
  for (Index vertex = 0; vertex < counts.size(); ++vertex) totals[clusters.find_root(vertex)] += counts[vertex];
  std::vector<bool> is_marked(counts.size());
  for (Index vertex = 0; vertex < counts.size(); ++vertex)
    is_marked[vertex] = totals[clusters.find_root(vertex)] >= kClusterSize;
  return is_marked;
}

// Marks the vertices within kRejectionHopCount branches of a rejection that no sensor fault explains, or of a cluster.
std::vector<bool> mark_unexplained_vertices(const FeederEvidence& evidence) {
  std::vector<bool> is_marked = mark_rejection_clusters(evidence);
  for (const auto& [kind, cause, vertex] : evidence.rejections) {
    if (cause != FaultCause::kSensor) is_marked[vertex] = true;
  }
  for (int hop = 0; hop < kRejectionHopCount; ++hop) {
    const std::vector<bool> was_marked = is_marked;
    for (const auto& [branch, from, to] : evidence.closed_branches) {
      if (was_marked[from] || was_marked[to]) is_marked[from] = is_marked[to] = true;
    }
  }
  return is_marked;
}

// Solves the feeder with all plausible readings, under changed models.
class TrialSolver {
 public:
  TrialSolver(const FeederModel& model, const FeederPass& pass) : model_(&model), pass_(&pass) {}

  // Returns the cost after `edit_branch` has changed the branch `id`.
  double compute_cost(std::optional<Id> id = {}, const std::function<void(grid::PlanBranch&)>& edit_branch = {});

 private:
  const FeederModel* model_;
  const FeederPass* pass_;
  JoinCache join_cache_;
  StructureCache structure_cache_;
};

double TrialSolver::compute_cost(std::optional<Id> id, const std::function<void(grid::PlanBranch&)>& edit_branch) {
  const auto is_edited = [&](const grid::PlanBranch& branch) { return branch.id == id; };
  std::deque<MeasurementSet> sets;
  std::vector<ZoneMeasurements> zones;
  for (const auto& zone : pass_->zones) {
    std::optional<MeasurementSources> edited;
    if (std::ranges::any_of(model_->plan->zones[zone->zone_index].branches, is_edited)) {
      grid::ZonePlan plan = model_->plan->zones[zone->zone_index];
      std::ranges::for_each(std::views::filter(plan.branches, is_edited), edit_branch);
      edited = list_measurement_sources(plan, model_->layout, zone->zone_index);
    }
    sets.push_back(
        build_measurements(edited ? *edited : model_->zones[zone->zone_index], zone->readings, model_->options));
    zones.push_back({zone->zone_index, &sets.back()});
  }
  Level level(join_measurements(*model_, zones, join_cache_).problem, structure_cache_);
  const Posterior posterior = estimate_level(level, RejectionPolicy::kNone).posterior;
  double cost = 0;
  for (std::size_t index = 0; index < level.get_problem().measurements.items.size(); ++index) {
    if (level.get_problem().measurements.items[index].is_active())
      cost += posterior.get_residual_statistics(index).residuals.squaredNorm();
  }
  return cost;
}

struct Trial {
  double cost = 0;
  std::optional<Suspicion> suspicion;
};

Trial try_open_branch(TrialSolver& solver, Id id) {
  // Unlike open ends, this keeps the sparsity pattern.
  const auto open_branch = [](grid::PlanBranch& branch) { branch.admittance = {}; };
  return {solver.compute_cost(id, open_branch), Suspicion{SuspectReason::kSwitchState, id}};
}

// The cost is a parabola in the tap position, so two more points give its minimum.
Trial try_other_taps(TrialSolver& solver, Id id, double reported_cost) {
  const auto compute_cost = [&](int steps) {
    return solver.compute_cost(id, [&](grid::PlanBranch& branch) {
      const double scale = 1 + (steps * branch.tap_step);
      branch.admittance[0][0] /= scale * scale;
      branch.admittance[0][1] /= scale;
      branch.admittance[1][0] /= scale;
    });
  };
  const double lower = compute_cost(-1);
  const double higher = compute_cost(1);
  const double slope = (higher - lower) / 2;
  const double curvature = higher + lower - (2 * reported_cost);
  const double steps = curvature > 1 ? std::round(-slope / curvature) : 0;
  return {reported_cost + (steps * (slope + (curvature * steps / 2))), Suspicion{SuspectReason::kTapPosition, id}};
}

}  // namespace

bool has_rejection_cluster(const FeederEvidence& evidence) {
  if (evidence.rejections.size() < kClusterSize) return false;
  return std::ranges::count(mark_rejection_clusters(evidence), true) > 0;
}

std::optional<Suspicion> find_model_error_by_trial(const FeederModel& model, const FeederPass& pass,
                                                   const FeederEvidence& evidence) {
  const std::vector<Id> loop_ids = find_loop_branches(evidence);
  const std::vector<bool> is_unexplained = mark_unexplained_vertices(evidence);
  std::set<Id> tap_ids;
  for (const auto& [branch, from, to] : evidence.closed_branches) {
    if (branch->tap_step != 0 && (is_unexplained[from] || is_unexplained[to])) tap_ids.insert(branch->id);
  }
  const std::size_t trial_count = loop_ids.size() + (2 * tap_ids.size());
  if (trial_count == 0 || trial_count * evidence.buses.size() > kTrialBusLimit) return std::nullopt;

  TrialSolver solver(model, pass);
  const double reported_cost = solver.compute_cost();
  std::vector<Trial> trials{{kExplainedCostFraction * reported_cost}};
  for (const Id id : loop_ids) trials.push_back(try_open_branch(solver, id));
  for (const Id id : tap_ids) trials.push_back(try_other_taps(solver, id, reported_cost));
  return std::ranges::min(trials, {}, &Trial::cost).suspicion;
}

}  // namespace gridse::estimation
