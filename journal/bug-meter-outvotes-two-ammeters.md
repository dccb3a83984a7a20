# One faulty meter outvotes two ammeters

**Found** by a tester, estimator4-2. 0.2.0 does not have it. **Open**, without an attempt.

**How it showed.** A meter read 3 MW for 0.2 MW. The good ammeters of the feeder head and the transformer were rejected, which raised two overload alarms at a true loading of 0.43. With power sensors there, [the meter loses](bug-large-customer-rejects-flows.md).

**Likely cause.** An ammeter has no weight in the first sweep. So `test_ammeter` rejects each against the meter alone, before either can confirm the other.

**Test.** `test_faulty_meter_loses_against_two_ammeters` is a strict expected failure. It fixes `sensor_fault` at 0.01; at 0.001 the meter is rejected.
