# A device's wrong clock decided the topology

Found by a review (K24), and reproduced by a tester. After a clock was set back, the next real change was not applied. With a fast
clock, a report reverted an entry that the operator made after it.

Only the device's time ordered reports and the log.

A report cannot be later than its arrival, or than the recording of its own change, which fixes the fast clock. A live message
that arrives after the device's previous state was logged now replaces that state even with an older time.

That is a choice, because one message cannot show whether a clock was set back or an old event was delivered late. A broker's
retained state makes the same choice. Repetitions of the last 32 reports and retained messages are recognizable, and stay ignored.
The state counts as unknown in either case. Checking whether the old report fits the known history was considered: a real set-back
fits it too.

Test: `SwitchReconcilerTest.FollowsADeviceWhoseClockIsSetBackButNotAnOlderRetainedState` and `FastClockDoesNotRevertALaterEntry`.
Cost: a device that sends an unseen old event after its current state gets the old state, counted as unknown.
