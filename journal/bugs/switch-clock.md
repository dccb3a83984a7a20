# A device's wrong clock decided the topology

Found by a review (K24), and reproduced by a black-box test. After a clock was set back, the next real change was not applied. With a fast
clock, a report reverted an entry that the operator made after it.

Only the device's time ordered reports and the log.

A report cannot be later than its arrival, or than the recording of its own change, which fixes the fast clock. A live message with
an older time replaces the device's logged state if it stays the device's last for three periods, and counts as unknown.

That is a choice, because one message cannot show whether a clock was set back or an old event was delivered late. Checking whether
the old report fits the known history was considered: a real set-back fits it too. The first fix applied the report at once, and so
applied replays: [bugs/replay-after-restart.md](replay-after-restart.md).

Test: `SwitchReconcilerTest.FollowsADeviceWhoseClockIsSetBackButNotAnOlderRetainedState` and `FastClockDoesNotRevertALaterEntry`.
Cost: a device that sends an unseen old event and nothing after it gets the old state, counted as unknown.
