# Widened pseudo loads hid an unreported transfer

**Found by** black-box testing, as a regression of 98b5b783. Release 0.2.0 does not have it. **Fixed** where the transfer reverses a measured flow.

**How it showed.** Two feeders had pseudo loads, three flow sensors each, and no voltmeter beyond the busbar. After an unreported load transfer, voltages were up to 0.05 pu or 14 σ off without a suspect zone.

**Cause.** The pseudo loads widened until they explained even a reversed flow. So no flow was rejected, which the tests for a cluster and for a wrong tie need.

**Fix.** Nothing widens for a reading that exports active power where the injections sum to an import. It is left to the fault tests, as before 98b5b783.
On 240 random substations with pseudo loads and a transfer, a load rise, a faulty flow sensor or a generator trip, the counts of wrong values, false overloads, rejected good sensors and suspect cases did not change.

**Cost.** Pseudo values can again outvote a true export of that kind, as in 0.2.0.

**Left.** Only one of the two feeders is marked in the reproduction cases. In 25 of 200 random transfers with any metering, a voltage is wrong outside a suspect zone, against 28 before 98b5b783 and 25 with 0.2.0. The expected failure `test_transfer_of_most_of_a_feeder_gives_no_misleading_voltage` has two such layouts, one with pseudo loads and one with load meters.
Each misleads in 8 of 8 snapshots, and in none if the transfer is reported.

**Test.** `test_unreported_transfer_between_feeders_with_pseudo_loads_is_suspect` in `test_feeder_pairs.py` fails without the fix.
