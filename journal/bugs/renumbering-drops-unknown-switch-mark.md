# An estimate after a renumbering did not mark an unknown switch

Found by an independent tester, in 3 of 3 activations that changed the ID of a breaker without a report.

The gateways bind their point maps to a new model in turn, and each listed its unconfirmed switches by the IDs of its own binding. Between the turns, neither found its ID in the other's list,
so each took the switch as confirmed by the other. They now exchange the IDs of the active model.

Test: `UnknownBreakerMakesEachEstimateSuspectAcrossARenumbering`. It costs a sort of the unconfirmed IDs four times a second.
