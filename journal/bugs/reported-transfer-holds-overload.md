# A reported transfer did not clear an overload alarm

**Found by** an independent tester of the [busbar's balance](failed-flow-sensor-clears-overload.md).

**How it showed.** An operator moved a third of an overloaded feeder's load to another feeder of the same busbar, and reported both switchings. If that feeder had an ammeter or no sensor,
the alarm stayed with `data_missing`. Before the balance it had cleared at once.

**Cause.** The head's power fell and no other measured power changed, which `is_fall_unbalanced` took for a failed sensor. It ignored the switch states.

**Fix.** It now needs the same closed branches and connected loads and generators in the sensor's feeder. After a switching there, only the other rules doubt a sensor.

**Test.** `test_overload_clears_after_a_reported_transfer_to_an_unmetered_feeder`.
