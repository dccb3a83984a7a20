# With meters that report in turn, an alarm never cleared, or cleared on pseudo values

**Found by** black-box testing. The first came with the [exposure](../alarm-exposure.md), and release 0.2.0 has the second too.

**How it showed.** All meters reported the step of the load, and were then held in turn. The alarm stayed at 1.40 while the published loading was 0.31. Conversely, when such meters turned to pseudo values at 141%, it cleared.

**Cause.** A held value counted as unmeasured. So the exposure grew without a loss in the first case, and did not grow with one in the second.

**Fix.** A held value counts as measured. It can hide a violation only if it is older than that, and then other readings have contradicted it. So its residual is a deviation, whose key has a hash of the value. The next value ends it.

| Option, rejected by reasoning | Objection |
|---|---|
| Only count held values as measured | The loss of a head sensor would clear an alarm on values from before the violation |
| Store the sensors that have reported since the violation | Each alarm of a feeder needs its own set and its own factorization |
| A third exposure per element, for held values | It does not fit into an etcd request |

**Tests.** `HeldValueTest`, against a power flow. Both of its tests fail without the fix, and pass with 1,200 seeds.

At first a held voltage of another feeder could set the level, without its deviation, and clear an alarm. Only a fresh one does now: `OldHeldVoltageOfAnotherFeederDoesNotClear`.
