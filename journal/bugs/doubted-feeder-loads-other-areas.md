# One doubted feeder made a gateway read the layouts of all areas

**Symptom.** `AreasTest.TrafficPerNodeDoesNotGrowWithTheNetwork` failed: with 24 areas, two gateways had 35 peers and 1.91 MB in one period, against limits of 34 and 0.95 MB.

**Cause.** A log of the messages showed one examination of a doubted feeder. Its scope has the neighboring substations. The gateway had no area hint for their border nodes,
so it read every area's layout (1.0 MB), and then the neighbors' plans (0.5 MB), shards and inputs (0.1 MB). The coverage check, a first suspect, reads only the gateway's own areas.

**Fix.** A doubted feeder is examined with its own group. The full scope is loaded only if values of one kind are then beyond their limit and none is significant, or if there is no group or it has no measured voltage.

**Failed.** Loading the full scope for any value beyond its limit: the test's feeder has an undervoltage of 31 σ. Loading it for any insignificant violation failed too; an alarm is per feeder and kind, so those only add elements.

**Rejected, by arithmetic.** Searching the nearest layouts first would leave 0.91 MB plus those layouts.

**Remaining.** A violation is missed if the group alone estimates it inside the limit, and only the other substations' readings move it significantly beyond.
The first full examination across an area's border still reads all layouts, which are then cached. An owner's area in each border node would avoid that.

**Later.** That miss was a wrong answer, so the shortcut is gone: a small scope now decides only that there *is* a violation. The traffic test passes, as far as I can tell because a feeder that already has
a significant violation of a kind is no longer examined for it ([alarm-cost.md](../alarm-cost.md)). The new test, with the only voltmeter in another substation, guards the rule, but would not have failed
before: the offline loader has no groups.
