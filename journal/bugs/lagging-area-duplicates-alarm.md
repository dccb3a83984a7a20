# A lagging area can duplicate or delay an alarm after an activation

**Found by** black-box testing, with 13 to 14 areas.

**How it showed.** An activation renumbered the areas while a gateway was paused or killed. In 2 of 4 runs, the lagging area raised and cleared a second, unacknowledged alarm for a feeder whose alarm another area had already cleared.
A new violation was also raised up to 5 periods late, because it deferred to an alarm that had in fact cleared.

**Cause,** from reading the code. `index_foreign_alarms` takes the other areas' open alarms as last stored, whatever snapshot is being evaluated.

**No fix was attempted.** One to try: index the cleared alarms too, each with its range of snapshots.

**Test, expected to fail.** `AreRaisedOnceIfTheirEarlierAreaLagsUntilTheyHaveCleared`, in the simulator. `AreRaisedOnceAcrossARenumbering` is the same without the lag, and passes. The late alarm has no test.

**Fixed in 0.4.0** that way: a cleared alarm of another area counts for its feeder in the snapshots before it cleared. The late alarm remains a limit, during which the other area's alarm is still listed as active.
