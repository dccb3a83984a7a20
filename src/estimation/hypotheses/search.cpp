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

// Returns the indices of the `scores` above `limit`, by descending score and then by ascending index.
ScratchBuffer<Index> rank_scores(std::span<const double> scores, double limit) {
  ScratchBuffer<Index> indices;
  indices.reserve(scores.size());
  for (Index index = 0; index < scores.size(); ++index) {
    if (scores[index] > limit) indices.push_back(index);
  }
  std::ranges::sort(indices, [&](Index first, Index second) {
    return scores[first] > scores[second] || (scores[first] == scores[second] && first < second);
  });
  return indices;
}

bool is_excluded(const Explanation& explanation, const Hypothesis& hypothesis) {
  return std::ranges::any_of(explanation.anomalies, [&](const Member& member) {
    return member.get() == &hypothesis || member->excludes(hypothesis);
  });
}

// Returns the candidates that could stand in place of selection.explanation.anomalies[index].
std::span<const Hypothesis> select_rivals(const Selection& selection, std::size_t index) {
  const std::span<const Hypothesis> candidates = selection.candidates;
  const Hypothesis& anomaly = *selection.explanation.anomalies[index];
  if (anomaly.cause) return candidates;
  const bool is_level_change =
      anomaly.equations[0].direction[0].unknown >= selection.explanation.fixed->get_model().get_sum_unknown(0);
  return candidates.last(is_level_change ? selection.level_rival_count : 0);
}

Explanation remove_anomaly(Explanation explanation, std::size_t index) {
  explanation.anomalies.erase(explanation.anomalies.begin() + static_cast<std::ptrdiff_t>(index));
  return explanation;
}

// Returns the log evidence with each of `candidates`, or -infinity if it is excluded or its gain is at most `min_gain`.
ScratchBuffer<double> score_candidates(const Explanation& explanation, Fit& fit, std::span<const Hypothesis> candidates,
                                       double min_gain) {
  ScratchBuffer<double> scores = compute_gains(fit, candidates, min_gain);
  for (const Hypothesis* candidate = candidates.data(); double& score : scores) {
    score = score > min_gain && !is_excluded(explanation, *candidate) ? fit.get_log_evidence() + score : -kInfinity;
    ++candidate;
  }
  return scores;
}

std::vector<ScoredCandidate> list_ranking(FittedExplanation&& rest, std::span<const Hypothesis> candidates,
                                          std::span<const double> scores) {
  const ScratchBuffer<Index> indices = rank_scores(scores, -kInfinity);
  if (indices.empty()) return {};
  const auto shared_rest = std::make_shared<const FittedExplanation>(std::move(rest));
  std::vector<ScoredCandidate> ranking;
  ranking.reserve(indices.size());
  for (const Index index : indices) ranking.push_back({&candidates[index], scores[index], shared_rest});
  return ranking;
}

std::vector<Competition> select_anomalies(Selection& selection) {
  const std::span<const Hypothesis> candidates = selection.candidates;
  Explanation& explanation = selection.explanation;
  std::vector<Competition> competitions;
  bool has_changed = true;
  for (int round = 0; round < kRoundLimit && std::exchange(has_changed, false); ++round) {
    std::vector<ScoredCandidate> additions;
    for (Fit fit = explanation.create_fit(); explanation.anomalies.size() < kAnomalyLimit;) {
      ScratchBuffer<double> scores = score_candidates(explanation, fit, candidates, kAdditionLogOdds);
      const auto best = std::ranges::max_element(scores);
      if (best == scores.end() || *best == -kInfinity) break;
      if (*best < fit.get_log_evidence()) {
        additions = list_ranking({explanation, std::move(fit)}, candidates, scores);
        break;
      }
      fit.add_member(
          explanation.anomalies.emplace_back(solve_columns(fit.get_model(), candidates[best - scores.begin()])));
    }
    const std::size_t count = explanation.anomalies.size();
    double log_evidence = refine_anomalies({}, explanation);
    has_changed = explanation.anomalies.size() != count;
    competitions.assign(explanation.anomalies.size(), {});
    for (std::size_t index = 0; index < competitions.size(); ++index) {
      const std::span<const Hypothesis> rivals = select_rivals(selection, index);
      if (rivals.empty()) continue;
      auto& [ranking, log_total] = competitions[index];
      Explanation reduced = remove_anomaly(explanation, index);
      FittedExplanation rest{reduced};
      const double own_gain = log_evidence - rest.fit.get_log_evidence();
      ranking = rank_candidates(std::move(rest), rivals, std::max(own_gain, 0.0) + kCompetitorLogOdds);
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

// Returns those of the changes without equations.
ScratchVector<Cut> list_cuts(std::span<const Change> changes) {
  ScratchVector<Cut> cuts;
  cuts.reserve(changes.size());
  for (const Change& change : changes) {
    if (!change.equations) cuts.push_back(change.cut);
  }
  return cuts;
}

// Returns the log evidence of each of `changes` beside `rest`. `cuts` is the result of list_cuts.
ScratchBuffer<double> compute_change_evidence(const FittedExplanation& rest, std::span<const Change> changes,
                                              std::span<const Cut> cuts) {
  const ScratchBuffer<double> cut_gains = rest.fit.compute_cut_gains(cuts);
  std::optional<Fit> fit;
  if (cuts.size() < changes.size()) fit = rest.fit;
  ScratchBuffer<double> scores(changes.size());
  const double* cut_gain = cut_gains.data();
  for (double* score = scores.data(); const Change& change : changes) {
    const double gain = change.log_weight + (change.equations ? fit->compute_gain(*change.equations) : *cut_gain++);
    *score++ = std::isfinite(gain) ? rest.fit.get_log_evidence() + gain : -kInfinity;
  }
  for (const Member& member : rest.explanation.anomalies) {
    if (!member->cause || member->cause->conductor != 0) continue;
    for (std::size_t index = 0; index < changes.size(); ++index) {
      if (changes[index].branch_id == member->cause->element_id) scores[index] = -kInfinity;
    }
  }
  return scores;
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
  const ScratchBuffer<double> scores = score_candidates(rest.explanation, rest.fit, candidates, min_gain);
  return list_ranking(std::move(rest), candidates, scores);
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

void select_explanation(Selection& selection) {
  Explanation start = selection.explanation;
  selection.competitions = select_anomalies(selection);
  std::erase_if(start.anomalies,
                [&](const Member& member) { return std::ranges::count(selection.explanation.anomalies, member) > 0; });
  selection.explanation = merge_competitors(std::move(selection.explanation), selection.competitions);
  selection.pool = selection.explanation.anomalies;
  std::ranges::move(start.anomalies, std::back_inserter(selection.pool));
}

Hypothesis Change::create_hypothesis() const {
  Hypothesis hypothesis = equations ? *equations : Hypothesis();
  if (!equations) cut.append_equations(hypothesis);
  hypothesis.log_weight += log_weight;
  return hypothesis;
}

Fit ScoredChange::create_fit() const {
  Fit fit = rest->fit;
  fit.add_member(std::make_shared<const Hypothesis>(change->create_hypothesis()));
  return fit;
}

std::vector<ScoredChange> score_changes(std::span<const Member> pool, const FittedExplanation& start,
                                        std::span<const Change> changes, double min_log_evidence) {
  if (changes.empty()) return {};
  const Explanation& explanation = start.explanation;
  const ScratchVector<Cut> cuts = list_cuts(changes);
  // The two starts are all subsets of a pool with one anomaly.
  const bool has_all_subsets = pool.empty() || (pool.size() == 1 && std::ranges::equal(pool, explanation.anomalies));
  // By change: its best log evidence, and the index in `rests` that gives it.
  ScratchBuffer<double> scores(changes.size(), -kInfinity);
  ScratchBuffer<std::uint8_t> rest_indices(changes.size());
  boost::container::small_vector<std::shared_ptr<const FittedExplanation>, 2 * kRoundLimit> rests;
  // Anomalies hide where a change acts, and without them an unrelated fault dominates. So both sets are starts.
  for (Explanation current : {explanation, Explanation{explanation.fixed}}) {
    for (int round = 0; round < kRoundLimit; ++round) {
      const auto is_current = [&](const auto& rest) {
        return std::ranges::is_permutation(rest->explanation.anomalies, current.anomalies);
      };
      if (std::ranges::any_of(rests, is_current)) break;
      rests.push_back(rests.empty() ? std::shared_ptr<const FittedExplanation>(Member(), &start)
                                    : std::make_shared<const FittedExplanation>(current));
      const ScratchBuffer<double> evidence = compute_change_evidence(*rests.back(), changes, cuts);
      for (std::size_t index = 0; index < changes.size(); ++index) {
        if (evidence[index] > scores[index]) rest_indices[index] = rests.size() - 1;
        scores[index] = std::max(scores[index], evidence[index]);
      }
      const auto best = std::ranges::max_element(evidence);
      if (*best == -kInfinity || has_all_subsets) break;
      const Hypothesis hypothesis = changes[best - evidence.begin()].create_hypothesis();
      current.add_fixed(borrow_member(hypothesis));
      refine_anomalies(pool, current);
      current.fixed = explanation.fixed;
    }
  }
  const ScratchBuffer<Index> indices = rank_scores(scores, min_log_evidence);
  std::vector<ScoredChange> ranking;
  ranking.reserve(indices.size());
  for (const Index index : indices) ranking.push_back({&changes[index], scores[index], rests[rest_indices[index]]});
  return ranking;
}

}  // namespace gridse::estimation
