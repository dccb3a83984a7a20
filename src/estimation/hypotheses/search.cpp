#include "estimation/hypotheses/search.h"

#include <numeric>

#include "estimation/hypotheses/priors.h"
#include "estimation/hypotheses/subset_scorer.h"

namespace gridse::estimation {
namespace {

constexpr std::size_t kAnomalyLimit = 16;
constexpr int kRoundLimit = 3;
// A smaller gain may be a rounding error.
constexpr double kSmallestGain = 1e-3;
// The log odds below which a candidate does not compete with an anomaly.
constexpr double kCompetitorLogOdds = -7;

void sort_by_evidence(std::vector<ScoredCandidate>& candidates) {
  std::ranges::stable_sort(candidates, std::greater(), &ScoredCandidate::log_evidence);
}

bool is_excluded(const Explanation& explanation, const Hypothesis& hypothesis) {
  return std::ranges::any_of(explanation.anomalies, [&](const Member& member) {
    return member.get() == &hypothesis || member->excludes(hypothesis);
  });
}

Explanation remove_anomaly(Explanation explanation, std::size_t index) {
  explanation.anomalies.erase(explanation.anomalies.begin() + static_cast<std::ptrdiff_t>(index));
  return explanation;
}

std::vector<Competition> select_anomalies(std::span<const Hypothesis> candidates, Explanation& explanation) {
  std::vector<Competition> competitions;
  bool has_changed = true;
  for (int round = 0; round < kRoundLimit && std::exchange(has_changed, false); ++round) {
    std::vector<ScoredCandidate> additions;
    for (Fit fit = explanation.create_fit(); explanation.anomalies.size() < kAnomalyLimit;) {
      additions = rank_candidates({explanation, fit}, candidates, kAdditionLogOdds);
      if (additions.empty() || additions[0].log_evidence < fit.get_log_evidence()) break;
      fit.add_member(explanation.anomalies.emplace_back(
          solve_columns(fit.get_model(), *std::exchange(additions, {})[0].candidate)));
    }
    const std::size_t count = explanation.anomalies.size();
    double log_evidence = refine_anomalies({}, explanation);
    has_changed = explanation.anomalies.size() != count;
    competitions.assign(explanation.anomalies.size(), {});
    for (std::size_t index = 0; index < competitions.size(); ++index) {
      if (!explanation.anomalies[index]->cause) continue;
      auto& [ranking, log_total] = competitions[index];
      Explanation reduced = remove_anomaly(explanation, index);
      FittedExplanation rest{reduced};
      const double own_gain = log_evidence - rest.fit.get_log_evidence();
      ranking = rank_candidates(std::move(rest), candidates, std::max(own_gain, 0.0) + kCompetitorLogOdds);
      log_total = refine_anomalies({}, reduced);
      for (const ScoredCandidate& score : ranking) log_total = add_logarithms(log_total, score.log_evidence);
      if (ranking.empty() || ranking[0].log_evidence < log_evidence + kSmallestGain) continue;
      explanation.anomalies[index] = solve_columns(explanation.fixed->get_model(), *ranking[0].candidate);
      log_evidence = ranking[0].log_evidence;
      has_changed = true;
    }
    double log_total = log_evidence;
    for (const ScoredCandidate& score : additions) log_total = add_logarithms(log_total, score.log_evidence);
    competitions.push_back({std::move(additions), log_total});
  }
  return competitions;
}

Explanation merge_competitors(Explanation explanation, std::span<const Competition> competitions) {
  for (const Competition* competition = competitions.data(); Member & member : explanation.anomalies) {
    if (!competition->candidates.empty()) {
      Hypothesis merged = *member;
      merged.log_weight += competition->log_evidence - competition->candidates[0].log_evidence;
      member = std::make_shared<const Hypothesis>(std::move(merged));
    }
    ++competition;
  }
  return explanation;
}

}  // namespace

void Explanation::add_fixed(Member member) {
  const auto fit = std::make_shared<Fit>(*fixed);
  fit->add_member(std::move(member));
  fixed = fit;
}

Fit Explanation::create_fit() const {
  Fit fit = *fixed;
  for (const Member& member : anomalies) fit.add_member(member);
  return fit;
}

Fit ScoredCandidate::create_fit() const {
  Fit fit = rest->fit;
  fit.add_member(borrow_member(*candidate));
  return fit;
}

std::vector<ScoredCandidate> rank_candidates(FittedExplanation rest, std::span<const Hypothesis> candidates,
                                             double min_gain) {
  std::vector<ScoredCandidate> ranking;
  for (const Hypothesis* const candidate : screen_candidates(rest.fit, candidates, min_gain)) {
    const double gain = rest.fit.compute_gain(*candidate);
    if (!(gain > min_gain) || is_excluded(rest.explanation, *candidate)) continue;
    ranking.reserve(candidates.size());
    ranking.push_back({candidate, rest.fit.get_log_evidence() + gain});
  }
  if (ranking.empty()) return ranking;
  sort_by_evidence(ranking);
  const auto shared_rest = std::make_shared<const FittedExplanation>(std::move(rest));
  for (ScoredCandidate& score : ranking) score.rest = shared_rest;
  return ranking;
}

double refine_anomalies(std::span<const Member> pool, Explanation& explanation) {
  std::vector<Member> members = explanation.anomalies;
  std::vector<Index> selected(members.size());
  std::iota(selected.begin(), selected.end(), 0);
  std::ranges::copy_if(pool, std::back_inserter(members),
                       [&](const Member& member) { return std::ranges::count(explanation.anomalies, member) == 0; });
  if (members.empty() || explanation.fixed->get_log_evidence() == -kInfinity)
    return explanation.fixed->get_log_evidence();
  SubsetScorer scorer(*explanation.fixed, members);
  for (std::size_t step = 0;; ++step) {
    const double log_evidence = scorer.select_members(selected);
    explanation.anomalies.clear();
    // The gain of the best change, and the member that it adds or removes.
    std::pair<double, Index> best{kSmallestGain, kNoIndex};
    for (const Index index : selected) {
      explanation.anomalies.push_back(members[index]);
      const double gain = scorer.compute_gain(index, /*is_selected=*/true);
      if (gain > best.first) best = {gain, index};
    }
    for (const Member& member : pool) {
      if (is_excluded(explanation, *member)) continue;
      const Index index = std::ranges::find(members, member) - members.begin();
      const double gain = scorer.compute_gain(index, /*is_selected=*/false);
      if (gain > best.first) best = {gain, index};
    }
    if (best.second == kNoIndex || step > kAnomalyLimit) return log_evidence;
    if (std::erase(selected, best.second) == 0) selected.push_back(best.second);
  }
}

Selection select_explanation(std::span<const Anomaly> anomalies, std::span<const Hypothesis> levels,
                             Explanation start) {
  Fit fit = start.create_fit();
  Selection selection{.candidates = screen_anomalies(fit, anomalies, kAdditionLogOdds), .explanation = start};
  std::ranges::copy_if(levels, std::back_inserter(selection.candidates),
                       [&](const Hypothesis& level) { return fit.compute_gain(level) > kAdditionLogOdds; });
  selection.competitions = select_anomalies(selection.candidates, selection.explanation);
  std::erase_if(start.anomalies,
                [&](const Member& member) { return std::ranges::count(selection.explanation.anomalies, member) > 0; });
  selection.explanation = merge_competitors(std::move(selection.explanation), selection.competitions);
  selection.pool = selection.explanation.anomalies;
  std::ranges::move(start.anomalies, std::back_inserter(selection.pool));
  return selection;
}

std::vector<ScoredCandidate> score_changes(std::span<const Member> pool, const FittedExplanation& start,
                                           std::span<const Hypothesis> changes) {
  if (changes.empty()) return {};
  const Explanation& explanation = start.explanation;
  std::vector<ScoredCandidate> scores(changes.size(), {nullptr, -kInfinity});
  std::vector<std::vector<Member>> tested_sets;
  // Anomalies hide where a change acts, and without them an unrelated fault dominates. So both sets are starts.
  for (Explanation current : {explanation, Explanation{explanation.fixed}}) {
    for (int round = 0; round < kRoundLimit; ++round) {
      const auto is_current = [&](const auto& set) { return std::ranges::is_permutation(set, current.anomalies); };
      if (std::ranges::any_of(tested_sets, is_current)) break;
      const auto ranking =
          rank_candidates(tested_sets.empty() ? start : FittedExplanation{current}, changes, -kInfinity);
      tested_sets.push_back(current.anomalies);
      for (const ScoredCandidate& entry : ranking) {
        ScoredCandidate& score = scores[entry.candidate - changes.data()];
        if (entry.log_evidence > score.log_evidence) score = entry;
      }
      if (ranking.empty() || pool.empty()) break;
      current.add_fixed(borrow_member(*ranking[0].candidate));
      refine_anomalies(pool, current);
      current.fixed = explanation.fixed;
    }
  }
  std::erase_if(scores, [](const ScoredCandidate& score) { return score.candidate == nullptr; });
  sort_by_evidence(scores);
  return scores;
}

}  // namespace gridse::estimation
