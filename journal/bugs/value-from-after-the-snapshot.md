# A snapshot got an outstation's value from after its time

**Found by** an independent tester's fault campaign at a round trip of 200 ms: 3 of 124 snapshots had a held voltage that the device took 0.3 to 0.5 s later.

**Cause.** Once a switching had ended a hold, or a new connection had none, the first value counted for the open snapshot whenever it arrived. Only a value that competed with an earlier one had a bound.

**Fix.** Both have that bound: a round trip plus the tolerance. A poll whose request left before the snapshot also counts, and so does a value that repeats one within the bound.

**Test.** `OutstationTest.LatePollReplacesAnEndedHoldOnlyIfItRepeatsAnEarlierValue`, and `SeededValueTest` without faults.

Afterwards, three campaigns of 240 s had no such value: seed 15 at 20 ms, and seeds 12 and 13 at 200 ms. Seed 13 had two IEC 104 values that had been replaced 0.65 and 0.69 s before their snapshot,
outside a fault, where the campaign allows 0.6 s. The machine's load average was above 100 on 32 cores, and their cause is unknown.
An independent tester ran that campaign twice more, at load averages of 40 to 120, and compared the estimates with the bytes on the link. Both runs passed, and outside the faults no IEC 104 power had been replaced
before its snapshot. The outstation took up to 109 ms to send a change. The failed run has no such record, so a stall of the outstation, the proxy or a gateway is likely but not shown.

**Cost.** More snapshots lack the value. In 900 seeds of `SeededValueTest`, with round trips up to 600 ms, a switching every 16 s and a voltage that changes every 0.7 s,
the share rose from 1.7 to 2.0% without faults, and from 4.2 to 6.4% with a fault every 18 s.
