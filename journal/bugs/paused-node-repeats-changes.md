# A resumed node recorded acknowledged changes again

**Found by** black-box testing and a code review.

**How it showed.** A coordinator or a gateway was paused for over 10 minutes and 1,000 versions. On resuming it appended up to 872
acknowledged changes a second time, and a closed line was open again.

**Cause.** Requests waited in the paused process's sockets. Every timeout started when a request was read, and by then its ID had
left the index.

**Fix.** A request carries an `ArrivalPosition`: a head of the topology log from before its arrival, and that head's window.

- A coordinator refuses it, with 503, once a version after that head has left the window.
- Otherwise it looks for the ID in the carried window. The index therefore keeps two windows, and reads further back if a request needs that.
- A gateway stamps the head that it knew ten of its own polls ago. A paused process does not poll, so requests that it reads after a pause
  get the position from before it. Activations and calibration actions are stamped before their first asynchronous step.

**Options.**

| Option | Verdict |
|---|---|
| Carry only the version, as the report proposed | Incomplete. A client may repeat a request at the end of its window. That copy is young, but its record leaves the window moments later. The second test below shows it |
| Refuse whenever the window's start has moved | Under steady switching it moves with every append, so concurrent requests would get 503 |
| Stamp the current head | The gateway may read the new head before it reads its sockets |
| The kernel's receive time (`TCP_INFO`) | Misses a suspended machine, and the simulator cannot test it. Not built |

**Tests.** `ChangeRequestsTest.ResumedCoordinatorDoesNotAppendAnAcknowledgedChangeAgain`, `ResumedCoordinatorRecognizesARepetitionFromTheEndOfTheWindow` and
`ResumedGatewayDoesNotForwardTheRequestsInItsSockets`, in virtual time.

**Cost.** The index takes up to twice the memory. For 5 s after such a pause, that gateway answers changes with 503.

**What remains.** A request that timed out and was never repeated can still be recorded later, within the window. Its outcome was
unknown to the client, and no gateway can tell it from a slow one.
