# One faulty meter outvotes two ammeters

**Found by** black-box testing. 0.2.0 does not have it.

**How it showed.** A meter read 3 MW for 0.2 MW. The good ammeters of the feeder head and the transformer were rejected, which raised two overload alarms at a true loading of 0.43. With power sensors there, [the meter loses](large-customer-rejects-flows.md).

**Cause.** An ammeter has no weight in the first sweep. So `test_ammeter` rejects each against the meter alone, before either can confirm the other.

**Fix.** In a level with several ammeters, one that fails its first test gets one sweep with the starting weight of any other flow. The reproduction script now rejects only the meter, and raises no alarm.

**First attempt.** The same for a lone ammeter too. In 536 random networks with one faulty ammeter, it left no wrong value, and 19 suspect ones instead of 25.
But it gave scenario 72119 of `events.py` a misleading value, while 21860 lost its own. A lone ammeter has no other to confirm, so it is tested as before.

**Cost.** One more sweep in such a level. Its time was not measured.

**Test.** `test_faulty_meter_loses_against_two_ammeters` fails without the fix. It sets `sensor_fault` to 0.01, since the bug does not show at 0.001.
