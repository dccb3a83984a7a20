#pragma once

// The test of a row assumes that all others are right, so the rows that contradict each other would lose their weight
// together. Here they compete instead, by their posterior odds.
//
// A soft prior has a heavy tail: an injection or a load factor may be far beyond it. The prior odds of that are those
// of a few faulty sensors, and fall with the fourth power of an error beyond kArbitraryLoadRatio times its usual size.

#include "estimation/level/posterior.h"

namespace gridse::estimation {

// The explanations that one sweep adopts. A row must have the weight of `posterior` when it is passed.
class Explanations {
 public:
  Explanations(Problem& problem, const Posterior& posterior) : problem_(problem), posterior_(posterior) {}

  // Widens the contradicted priors among `indices`, unless a fault is more probable, and narrows those that are no
  // longer contradicted. Precedes the tests of the readings. Returns whether those are void.
  bool reweight_priors(std::span<const Index> indices);
  // For an injection reading that this sweep rejects. Precedes the tests of the observations.
  void add_rejection(Index index);
  // Whether an adopted explanation is more probable than a fault of this row, whose test must then wait for a sweep.
  [[nodiscard]] bool is_explained(Index index) const;

 private:
  // The posterior odds are scale * exp(chi_square / 2), which may overflow.
  struct Odds {
    double scale = 0;
    double chi_square = 0;

    [[nodiscard]] bool exceeds(const Odds& other) const;
    [[nodiscard]] bool defeats(const Odds& other) const;
  };

  // A prior, and the variance that would explain its error.
  struct Candidate {
    Row* row = nullptr;
    double variance = 0;
    Odds odds;
  };

  [[nodiscard]] Odds compute_odds(Index index, double prior_odds, Vector2 shift, Vector2 extra_variance) const;
  [[nodiscard]] Odds compute_fault_odds(Index index) const;
  [[nodiscard]] std::vector<Odds> list_rival_faults(std::span<const Candidate> candidates) const;
  bool widen_priors(std::span<const Index> indices);

  Problem& problem_;
  const Posterior& posterior_;
  std::vector<Odds> priors_;
  std::vector<Odds> injections_;
};

}  // namespace gridse::estimation
