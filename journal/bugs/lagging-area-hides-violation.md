# A moved feeder's second violation got no alarm while its former area lagged (core-4)

**Found by** an independent tester, who killed both gateways of the area that had raised the feeder's alarm. The voltage recovered, was too high for the whole delay, and recovered again.

**Cause.** The new area took the stored alarm as open in snapshots that the former area had not evaluated, and dropped the violation. The former area later cleared its alarm, and raises none for a foreign feeder.

| Option | Verdict |
|---|---|
| The new area waits for the former one | Not built. All its other alarms would be up to 64 periods late |
| The former area keeps watching the feeder | Not built. It misses single elements that have moved, and raises nothing until it is back |
| **An open alarm covers only violations that have lasted since its area's next snapshot** | Chosen. Such an alarm cannot have cleared. A violation that arrives with its feeder counts as one that has lasted |

**Cost.** If the former area lags by more than the delay, a violation that only paused within the deadband, or lacked data, gets a second alarm. An area with alarms in other areas stores its state at every poll, also with more than 10 areas.
`AlarmState` has the new field `deferred_violations`, and a pending `Alarm` has `is_start_unknown`. The first attempt gave that flag its own space, and the largest state then exceeded etcd's request limit.

**Tests.** `MovingAlarmsTest.AreRaisedAgainIfTheViolationReturnsWhileTheirEarlierAreaLags`. The two tests after it check that no alarm is duplicated.
