# The entry of a repaired capacitor kept its zone suspect

**Found by** black-box testing.

**How it showed.** A blown fuse was learned and then replaced. With a second, similar capacitor in the other state, the zone stayed suspect on correct input, and an alarm could not clear.

**Cause.** The two shunts share the error of the outdated entry, which makes the zone suspect. Suspect samples are skipped, and the withdrawal after six of them kept all taps and shunts.

**Fix.** The withdrawal applies the test of a window to its sample, and drops the taps and shunts whose calibrated state that rejects. It costs one pass per six suspect samples of a feeder with such entries.

**Test.** `test_entry_of_a_repaired_capacitor_ends_beside_an_equal_open_one`, which fails without the fix.
