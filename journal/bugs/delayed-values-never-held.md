# Held values that are delayed at every snapshot are in no estimate

- **Found by** black-box testing. Never released.
- **Symptom.** 200 meters with `hold_s` and no timestamps report at each snapshot's time over 1 Mbit/s, at 14% utilization. Over half of them are
  usually absent, and without the voltage every bus is unobservable. The status is healthy, with no missing point. 0.2.0 uses all of them.
- **Breaks** "Give a slower meter `hold_s`, and the next snapshot uses its value" (docs/telemetry.md).
- **Cause.** `Substitutes::find_held_value` [ends the previous hold](delayed-withdrawal-keeps-hold.md) if a different value may be from before the
  snapshot. That value is neither aligned nor held yet, and this repeats in every period.
- **Test.** `test_value_that_is_delayed_at_every_snapshot_is_held`.
- **Fix.** Only a delayed withdrawal ends the hold early.
- **Cost.** As in 0.2.0, the previous value is held for that one snapshot.
