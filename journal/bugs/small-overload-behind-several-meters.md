# A small overload behind several meters is often not significant

**Found by** black-box testing. **Fixed in part.** A transformer at 119% had 2, 3 or 6 good load meters, specified powers of half its rating, and no flow sensor.
Its loading exceeded the limit by 4 σ in 9, 23 and 44 of 60 snapshots, and in all with 0.2.0.

**Cause.** The [fix for one meter](metered-overload-raises-no-alarm.md) omits only the largest fault term from the sigma. The other meters kept fault odds that their distance from the prior
had raised, to at most 0.05. But if one high reading is good, the priors are too low, and that distance is no evidence of a fault.

**Fix.** In that sigma, the prior fault probability of the other high readings is at most `sensor_fault`.

**Test.** `test_overload_that_several_meters_show_is_significant` fails without the fix for 2 and 3 meters.

**Cost, and what failed.** Omitting the terms of all high readings was built too, and dropped for the last three rows. `test_loading_sigma_includes_the_fault_rate_of_a_second_meter` fails with it.

| | 0.2.0 | Before | Fix | All omitted |
|---|---|---|---|---|
| Significant at 119%, of 180 snapshots | 180 | 76 | 180 | 180 |
| `alarm_benchmark`: alarms, false alarms | | 208, 0 | 208, 0 | 208, 0 |
| Its loadings that leave their 95% interval, of 7.9 million (coverage 95.8%) | | | 0 | 11 |
| Loadings over 6 σ off and not suspect, in 800 random feeders with good meters and often a wrong state or an unmetered appliance | 15 | 15 | 15 | 36 |
| The same in 600 feeders, each with one or two faulty meters among 2 to 6 | 154 | 151 | 186 | 237 |
| False overloads by 4 σ in those 600 | 19 | 27 | 29 | 40 |

The benchmark ran with `--loading-limit 0.8 --snapshots 40` and seeds 7301 to 7305. The faulty meters had gains of -1, 0, 1.2, 1.5, 2 or 10.

**Left, and [fixed later](many-meters-hide-overload.md).** The reproduction's overload is significant in all snapshots from 118%, and in half of them at 114%. 0.2.0 reached half at 108 to 112%.
Test: `test_small_overload_that_two_meters_show_is_significant`, at 114%.
