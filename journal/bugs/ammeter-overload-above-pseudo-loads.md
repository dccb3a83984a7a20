# An ammeter above pseudo loads raises no overload alarm

**Found by** black-box testing. Release 0.2.0 rejects the ammeter and publishes a loading of 0.60. **Open**, and no fix has been tried.

**How it shows.** The loads take 2.5 times their pseudo values, and the head has a good ammeter without an angle. A loading of 1.51 is published as 1.26 ± 0.46, which raises no alarm. With an angle, it does.

**Likely cause.** The widened variance across the current enters the further variance of its magnitude.

**Test.** `test_overload_that_an_ammeter_shows_against_pseudo_loads_is_significant` in `test_feeder_pairs.py` is a strict expected failure. Its control has an angle.
