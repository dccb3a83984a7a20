# The alarms of a storm took minutes to be confirmed or cleared

## Confirmations

`AreasTest.EachAreaRaisesItsOwnAlarms` gives every feeder of 40,000 buses an overvoltage, and reached its timeout of 900 s. Each confirmation loaded up to
20,000 buses, and searched for a lone sensor by removing halves of a list in feeder order. One half always had all sensors of the alarm's feeder, so
the search went deep although the violation was measured many times.

| Change | The test's time |
|---|---|
| Interleaved halves, and no solve if two voltmeters of the feeder each show the violation | Over 75 s, now in loading the scopes |
| That check before the scope is loaded | 13 s |

The interleaving was not timed by itself.

## Recoveries

In `test_watch_reports_the_end_of_alarms_that_leave_the_list`, 4 of 250 alarms on one busbar cleared in 60 s. Each recovery loaded all 250 feeders for two snapshots.

| Change | The test's time, one run each on a busy machine |
|---|---|
| Examine the feeder and its neighbors first ([alarm-cost.md](../alarm-cost.md)) | 30 s. The busbar's zone has 250 border buses, so each solve with it was dense |
| Examine the feeder alone before that, and count the busbar's voltmeter as the second one | 7 s |
