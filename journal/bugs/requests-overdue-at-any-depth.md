# A request was overdue after 150 ms at any depth

Found by a design review (review-7 and 11). After the factor cutoff, a region preferred a twin's worse offer to one whose request had been unanswered for 150 ms, and the new solve repeated every downward pass.
A certificate takes longer than that in any large cluster. At a period of 500 ms, the same interval was below the round trip between sites.

Hosts now acknowledge every request that takes a while, not only those for large offers. One function decides both the hedge and that an offer is overdue: the acknowledgements have ended, or the request has taken
150 ms per level and 1.5 times as long as the recent attempts. Requests, polls and an area's resends wait at least the round trip plus a third of the interval. The workers' and gateways' own uses of the interval are unchanged.

The cost is one small message per 75 ms for each slow request of a small offer.

Test: `AreasTest.WorseOfferOfATwinStartsNoSecondSolveWhileTheFirstTakesItsUsualTime`. The bound by the round trip has no test of its own; the simulator's seeds with sites and short periods run it.
