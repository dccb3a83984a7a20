# An undated switching was logged a day early

Found by the promise checker ([release-fault-runs.md](../release-fault-runs.md)), with one store's clock a day behind and another store cut off.

A running coordinator keeps its time then, because a step back needs a majority of earlier clocks. One that starts takes the time that a majority has reached, which is the wrong one, and a gateway followed
whichever coordinator replied. Such a time is only a lower bound, and the reply now says so, so it sets no gateway's time back. While it also precedes the last decided snapshot, the coordinator neither states nor uses it.

We first planned to keep the telemetry's clock running whenever the cluster time preceded the last decided snapshot. After a real correction of clocks that were ahead, that would have dated reports in the future.

One case cannot be decided: a gateway and all coordinators start while the stores disagree, and the earlier time is later than the last decided snapshot. That equals one clock that is ahead.

Test: `UndatedReportKeepsItsTimeWhileOneStoreIsBehindAndAnotherIsDown`. Cost: one field in `HeartbeatReply`.
