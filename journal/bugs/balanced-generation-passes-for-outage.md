# Balanced generation was classified as an outage

**Found by** black-box testing. [An earlier fix](large-outage-lowers-load-level.md) made it frequent. While an unmetered generator balanced the loads beyond an ammeter, 59, 78, 38 and 48 of 100 estimates were suspect in four cases.

**Cause.** The low head flow counted as evidence of an outage, although the generator gives the same flow.

**Fix.** It is no evidence if the subtree's unmetered generators could balance it, at the level of the other loads, with `kArbitraryLoadRatio` times their specified power. Small generators [can still hide an outage](small-generator-hides-outage.md). Now 0, 5, 0 and 21 are suspect, as before the earlier fix. 0.2.0 has none.

**Test.** `test_unmetered_generator_that_balances_a_section_is_no_outage`.

**Left.** One snapshot cannot distinguish the two causes. So the outage of most of a feeder with a large unmetered generator can be missed, as before the earlier fix. `test_large_outage_does_not_pass_for_light_load` has the expected failure.
Conversely, the zero flow alone can still make a balanced section suspect; the second case of the test above is that expected failure.
