#pragma once

// Finds the most probable sets of hypotheses. Every loop has a fixed limit.

#include "estimation/hypotheses/anomaly.h"

namespace gridse::estimation {

struct Explanation {
  std::shared_ptr<const Fit> fixed;  // of what the topology and the prior require
  std::vector<Member> anomalies;     // each may be removed

  void add_fixed(Member member);
  [[nodiscard]] Fit create_fit() const;
};

struct FittedExplanation {
  Explanation explanation;
  Fit fit = explanation.create_fit();
};

// One of a list of candidates, with the anomalies that remain probable beside it.
struct ScoredCandidate {
  const Hypothesis* candidate = nullptr;
  double log_evidence = 0;
  std::shared_ptr<const FittedExplanation> rest;

  // The candidate is its last member, and must outlive it.
  [[nodiscard]] Fit create_fit() const;
};

// Returns those of `candidates` that no anomaly excludes and whose gain exceeds `min_gain`, the best first.
std::vector<ScoredCandidate> rank_candidates(FittedExplanation rest, std::span<const Hypothesis> candidates,
                                             double min_gain);

// The candidates that could stand in place of one anomaly, itself included, the best first.
struct Competition {
  std::vector<ScoredCandidate> candidates;
  double log_evidence = 0;  // of any or none of them
};

// The anomalies of the reported topology.
struct Selection {
  ScratchVector<Anomaly> joints;         // the compact forms of some candidates
  ScratchVector<Hypothesis> candidates;  // those that the readings support, which `competitions` refer to
  // So many at the end of `candidates` compete with a change of a load level, which is one of them. Any gain error of
  // a lone flow sensor would, and then no overload of unmetered loads could show.
  std::size_t level_rival_count = 0;
  // One for each anomaly, and then that of the additions.
  std::vector<Competition> competitions;
  // Each anomaly has the evidence of its competitors too.
  Explanation explanation;
  // Those anomalies, and the ones of the start that were removed.
  std::vector<Member> pool;
};

// Adds, removes and replaces the anomalies of `selection.explanation` while that raises the evidence, and sets the
// competitions and the pool.
void select_explanation(Selection& selection);

// Removes anomalies, and adds those of `pool`, while that raises the evidence. Returns the log evidence.
double refine_anomalies(std::span<const Member> pool, Explanation& explanation);

// Another topology. There are many, and nearly all are one cut, so their equations are created only on demand.
struct Change {
  Cut cut;
  double log_weight = 0;
  std::optional<Id> branch_id;  // the one that it opens or closes
  Member equations;             // if it is not `cut` alone

  [[nodiscard]] Hypothesis create_hypothesis() const;
};

struct ScoredChange {
  const Change* change = nullptr;
  double log_evidence = 0;
  std::shared_ptr<const FittedExplanation> rest;

  [[nodiscard]] Fit create_fit() const;
};

// Scores each of `changes` without the anomalies that it explains. Returns those whose log evidence exceeds
// `min_log_evidence`, the best first. Their `rest` may be `start`, which must outlive them.
std::vector<ScoredChange> score_changes(std::span<const Member> pool, const FittedExplanation& start,
                                        std::span<const Change> changes, double min_log_evidence = -kInfinity);

}  // namespace gridse::estimation
