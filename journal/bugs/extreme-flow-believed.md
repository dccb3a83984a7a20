# A flow reading of six times a transformer's rating was believed

Found by the promise check at 40,000 buses. A village's transformer of 160 kVA reported 1.0 MW, a gross error, while the stream of its meters was missing. The village was published at
0.68 to 0.84 pu for a true 0.99, up to 12 σ off, and was not suspect. The checker noticed only because twelve priors had lost their weight.

Priors that the readings contradict widen, so that a real overload is not rejected. They widen until they explain any flow, and the reading then looks good. An injection has a limit for
that, three times the capacity, which "no equipment carries for long". A flow had none.

A flow above that limit now makes its feeder suspect, unless the other rows predict an overload too. Rejecting it was not chosen: the rating may be the wrong one, or the flow a real fault current,
and priors prove no reading wrong. The exception keeps a model with placeholder ratings usable where its meters agree.

Cost: with plain SCADA metering, a feeder whose head has a rating below a third of its real flow is suspect until the rating is corrected.
A gross error below three times the capacity that only priors contradict still stands, like the overload that it resembles.

Tests: `test_implausible_flow.py`.
