# Two areas raised the same violation at the same moment

**Found by** reading the [earlier fix](alarms-keyed-by-area.md), and shown in the simulator. It was not seen on real processes.

**How it showed.** A violation began while no alarm could be stored, and a transfer then moved its element to another area. Afterwards the element was in two active alarms, also with a delay.

**Cause.** An area read the other areas and then wrote its own key. All gateways poll at the same phase, so both reads came before both writes.

**Fix.** The read of the other areas was already a write, for its barrier. It now writes a claim: the alarms that the area is about to raise or extend. An area that finds another's claim to the same
feeder or element stores nothing new, and evaluates those snapshots again at its next poll, when that alarm is visible. Each stored evaluation deletes the area's claim, and one that is 64 periods old is ignored.

| Option | Verdict |
|---|---|
| One key that every raising area compares and writes | A sag in N areas would take N rounds, although nothing conflicts |
| Withdraw the duplicate after the write | A reader could see an alarm vanish, and a crash would leave it |
| Treat a claim as an active alarm | Both areas can give up, one to the claim and the other to an earlier delay, which then starts again |

**Test.** `MovingAlarmsTest.AreRaisedOnceIfALaggingAreaAndTheirNewAreaEvaluateTogether`.

**Cost.** New alarms are written twice, in the same number of round trips. The second area is one period late, or until the takeover if the first one's gateway fails between its two writes.
