# Many simultaneous recoveries kept all their overload alarms

**Found by** an independent tester. The loads of 80 overloaded feeders at one busbar halved, and all 80 alarms stayed active with `data_missing` for as long as the test ran (12 estimates). With 60 feeders 50 stayed, and with 30 none.
Before [the test of fallen flow sensors](failed-flow-sensor-clears-overload.md), the 80 cleared with the fourth estimate.

**Cause.** The examiner started all its jobs at once. Each queues a task per feeder and snapshot of its scope, and a recovery that rests on a head sensor now needs the full scope.
That exceeded the gateway's 4,096 queued tasks, so the examinations failed, and the next snapshot repeated all of them. A missed deadline likewise dropped all jobs, since they advanced together.

**Fix.** At most eight jobs run at once, and none starts after the deadline. Those that have ended by then count.

**Cost.** The reads of more than eight jobs no longer overlap. The areas of one gateway still share its queue.

**Test.** `RunsAllRequiredJobsButFewAtOnce`.
