# A closed tie without current makes zones suspect

**Found by** black-box testing. **Open.** Release 0.2.0 does not have it.

**How it shows.** Two feeders without load meters share their load so evenly that the sensor of their closed tie, or of a line on the path to it, reads zero. Zones are then suspect with `switch_state`, although all states are right.

**Cause.** `compare_flow` takes each neighboring feeder for loads that this one supplies. A zero flow into it then counts as an outage of the whole path to the tie, which no meter contradicts.

**Attempt.** 32f70b82 took every other border of a feeder with a head for a tie, and required two zero readings on the path to it. It was undone, because it [hid an outage of 35 buses](outage-after-transfer.md).
A fix must know whether the neighbor has a supply of its own, which the feeder's plan does not say.

**Tests.** The first two in `test_idle_tie.py` are strict expected failures.

**Later.** [The table of hypotheses](../outage-hypotheses.md) replaced this rule.
