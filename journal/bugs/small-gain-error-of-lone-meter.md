# A lone voltage sensor that is 3% off is believed beside unmetered loads

**Found by** a script with random sensor faults. Fixed later: see [lone-voltmeters](../lone-voltmeters.md).

**How it shows.** The only voltage sensor behind a transformer reads 3% off. Its buses are 0.02 to 0.03 pu off, at 6.5 to 8 σ, and not suspect. Release 0.2.0 has that too.

**Cause.** The priors of the unmetered loads predict the voltage too vaguely to contradict the reading. Its fault probability stays at 0.005 to 0.02, so it keeps its whole weight.

**Tried.** Each unchecked voltage reading kept a standard deviation of 1/4.5 of its distance from the prediction, with that distance limited to 0.05 pu. The test below passed.
But good readings lost their weight too: in `test_rejected_load_falls_back_to_its_prior`, a value with the limit 0.005 became 0.011. The change was dropped.

**Tried and undone** (42422ba). The same term, but only for the share of the distance that a fault would account for, and only as far as the prediction leaves the odds of a fault above half of their prior.
In 6,400 new random snapshots with one faulty sensor each, those with a bus over 6 σ and 0.005 pu off fell from 49 to 34. But a real sag gives the same readings, and the term made its sigma 1/4.5 of its depth, while an alarm needs 4 σ.
A black-box test showed a correct meter at 0.886 pu that raised no alarm in 400 snapshots. That is worse than the bug. A limit at the size of a small fault would still leave a sigma of 0.011 pu, which hides every sag above 0.906 pu.
`test_undervoltage_of_a_lone_meter_behind_an_unreported_tap_is_significant` guards against it. The checker's allowance for that variance is removed too.

**Test.** `test_error_bar_covers_a_lone_meter_with_a_small_gain_error_at_an_unmetered_load` in `test_ambiguous_faults.py`.
