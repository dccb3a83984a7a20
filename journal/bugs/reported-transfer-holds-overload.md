# A reported transfer did not clear an overload alarm

**Found by** an independent tester of the [busbar's balance](failed-flow-sensor-clears-overload.md).

**How it showed.** An operator moved a third of an overloaded feeder's load to another feeder of the same busbar, and reported both switchings. If that feeder had an ammeter or no sensor,
the alarm stayed with `data_missing`. Before the balance it had cleared at once.

**Cause.** The head's power fell and no other measured power changed, which `is_fall_unbalanced` took for a failed sensor. It ignored the switch states.

**Fix.** It now needs the same closed branches in the sensor's feeder. After a switching there, only the other rules doubt a sensor.

The first fix also compared the connected loads, and a second tester cleared a real overload by switching one of 1 kW. The transformer shows a switched load, so loads no longer count. An unrelated branch still does (K240). No tester has seen this last change.

**Tests.** `test_overload_clears_after_a_reported_transfer_to_an_unmetered_feeder` and `test_unrelated_switching_clears_no_overload_whose_sensor_has_failed`.
