# An outage after a reported transfer was not marked

**Found by** black-box testing, as a regression of 32f70b82. Release 0.2.0 has it too. **Fixed in part.**

**How it showed.** The utility had its own zones or feeders, and a load transfer was reported. One unreported opening at a flow sensor then left 35 de-energized buses near 1 pu, outside suspect zones, in 8 of 8 snapshots.

**Cause.** 32f70b82 assumed that transferred zones move to the feeder that supplies them, and so required two zero readings on the path to any other border. The utility's own zones do not move.

**Fix.** The source change of 32f70b82 is undone.

**Cost.** An [idle tie](idle-tie-passes-for-outage.md) makes zones suspect again.

**Left.** With the utility's own zones or feeders, 1 of those 8 snapshots still misses the outage, as before 32f70b82. Its cause has not been examined.

**Tests.** In `test_feeder_pairs.py`, `test_one_zero_flow_can_mark_an_outage_after_a_reported_transfer` fails without the fix. `test_outage_after_a_reported_transfer_is_suspect_in_every_snapshot` has two strict expected failures.

**Later.** [The table of hypotheses](../outage-hypotheses.md) replaced this rule.
