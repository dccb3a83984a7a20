# A large outage passed for light load

**Found by** black-box testing. A recloser cut off 19 of 20 unmetered loads, and its ammeter fell from 61 A to 0. 36 of 40 estimates had no suspect zone.

**Cause.** The flow at the feeder's head gave the loads' level, and the outage had lowered it to 5%. Every level was equally likely, so light load explained the readings at no cost.

**Fix.** The level has a prior: about log-normal with a factor of 2, plus a flat tail of 0.001. The odds of an outage gain the density of the level that it would leave to the other loads, over that of the level of all loads.
The flat tail keeps two unusual levels from deciding anything. Now 3 of those 40 estimates have no suspect zone.

Suspect estimates of 40 on that feeder, with 1% of its charging, before and after the fix:

| Load, of the specified one | Outage | 19 loads beyond the ammeter | 18 | 16 | 10 |
|---|---|---|---|---|---|
| 0.7 | Yes | 0, 38 | 31, 38 | 40, 40 | 40, 40 |
| 0.35 | Yes | 12, 34 | 0, 34 | 19, 40 | 37, 39 |
| 0.2 | Yes | 35, 36 | 1, 7 | 0, 23 | 12, 33 |
| 0.05 to 0.7 | No | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| 0.035 | No | 0, 4 | 0, 1 | 0, 1 | 0, 0 |
| 0.02 | No | 2, 9 | 0, 1 | 2, 2 | 1, 1 |

**Test.** `test_large_outage_does_not_pass_for_light_load`.

**Cost.** The last two rows. There the true current is within 3 σ of zero, so one snapshot can have the same readings as the outage.

**Left.** An outage of three loads is missed with a flow sensor too. Three idle loads give the same zero flow, and are 34 times as likely as a wrong switch. Flagging it would flag every such idle section.
`test_outage_of_three_metered_loads_without_a_voltage_sensor_is_suspect` has it as an expected failure.

That is also what remains of K12 with sparse metering: dead ends of 1 to 7 buses, whose only readings are those of 0 to 4 loads. Without any reading there, an outage changes only an upstream flow, exactly as idle loads would.
No rule can flag those outages without flagging the same dead ends while they are energized, and an error bar that covers 0 pu would withhold them always.

**Later.** [The table of hypotheses](../outage-hypotheses.md) replaced this rule.
