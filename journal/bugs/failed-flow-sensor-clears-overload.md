# A failed flow sensor cleared a real overload's alarm (accuracy-10, K240)

**Found by** an independent tester. A head sensor failed to 0 or to half, and 7 of 12 alarms on SimBench cleared while the overload lasted.

**Cause.** The examination of a recovery looked only for lost readings. Counting a listed sensor as lost [had changed nothing](loadings-ignore-listed-flow-fault.md): the later snapshot was still solved with it.
And at half its value the sensor is often not listed at all, although the transformer's sensor contradicts it.

**Fix.** `list_doubted_recoveries` estimates the later snapshot without each of the three flow sensors that have fallen most. If an element is then not inside its limit, its recovery rests on that sensor.
It stays in the alarm if the other readings put it 4 σ above the published value, or if the estimate newly gives the sensor's fault a probability above 0.2.
What the other readings overstated in the violation's snapshot is subtracted first, so a lasting fault of another sensor holds no alarm.

A lone head sensor that falls to a plausible value still clears the alarm, since a real recovery gives the same readings.

That left 2 of 40 alarms on SimBench, where unmetered loads at the busbar could explain the transformer's reading. But they would have had to rise just then.
The transformers' sensors remove a share of the element's variance, and so must show that share of a real fall. `list_unseen_falls` keeps an element if they show less than half of it.
With a share of 0.63, a failed sensor gave 0.0 where 0.4 was expected, and a real recovery 0.6.

**Result.** None of 40 alarms clears, 20 of them on fresh seeds, and all 40 real recoveries clear.

**Later (K240).** Below a share of 0.1 that test is off, since solves without any such sensor gave shares of up to 0.03. `is_fall_unbalanced` needs no prior: it sums the changes of the measured powers at the busbar,
and doubts the sensor if they show under a third of its fall. It needs a power sensor at the line and at each supplying transformer, so K240 remains for ammeters.
Load that moves at once to an unmetered feeder of the same transformer, as in an unreported transfer, reads like the failed sensor. It holds the alarm until the transformer's flow falls (K505).

**Found in review.** A transformer's pseudo flow counted as one that had not fallen, and held a real recovery for ever. Only sensors without a pseudo value in both snapshots count now
(`test_real_recovery_clears_although_the_transformer_shows_no_fall`). The wider scopes also [overflowed the task queue](examinations-overflow-the-task-queue.md).

**Wrong guess.** The first version took only the sensors of the feeders that report the elements, and still cleared 6 of 12. A head line is reported by the feeder above, and its sensor belongs to the one below.

**Cost.** Up to three more solves in each scope when an overload ends, and two more per sensor after a steep fall, at background priority. A recovery that rests on one sensor needs the full scope. The pass is unchanged.

**Tests.** `test_head_sensor_that_fails_to_zero_does_not_clear_an_overload` and `test_overload_clears_when_the_transformer_confirms_the_head_sensor`.

**The alarm that cleared in one run of ten.** With four clusters on three cores, one of the 12 SimBench alarms cleared in 3 of 28 runs, and later in 1 of 27. In that run every snapshot was published and fresh, and the alarm cleared in the second one after the fault.
A held alarm is examined again within a budget of four per snapshot, in an order that depends on the snapshot's time, and one examination without a doubt clears it. So the time probably chose a snapshot whose noise passed a marginal test; which test was not traced.

**Open.** With the balance of the busbar, no substation lost all of its alarms in 5 further runs. But in one of them, on overloaded cores, the same substation's alarm of the second line cleared late in the fault.
That record is gone. A guess is a stale zone in the scope, whose absent readings turn both comparisons off. A recovery that rests on a fallen sensor should then wait.
