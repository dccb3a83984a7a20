# An outage that only the previous snapshot showed was published as supplied (K110, K280)

**Found by** a separate scorer of unreported events, and for K280 by the review of the fix for idle generators.

**How it showed.** With only the substations' sensors, four of five unreported outages left their buses at a normal voltage with a small sigma, although the head's flow had just fallen by their load.

**Cause.** An estimate had only the readings of its own snapshot, which fit small loads or idle generators as well.

**Fix.** The gateways and `gridse estimate --updates` record such a fall as a step of the reading, and the error bars cover the outages that fit it. [The design](../events-without-evidence.md#steps-as-an-input) has the figures, the tests, the cost and what remains.
