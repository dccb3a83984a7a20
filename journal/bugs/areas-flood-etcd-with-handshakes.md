# A few gateways with many areas kept etcd down with TLS handshakes

**Found by** an independent tester, in a fault run with 70 areas and five gateways on six shared cores. **Partly fixed.**

**Symptom.** Four minutes after the clients had stopped, etcd still had no stable leader. Each gateway opened about 280 connections per second, and spent half a core in libcrypto.
An idle cluster of that shape on two or three cores was not healthy 80 s after its start, with 40 or 70 areas. With seven areas it was healthy after 5 s. Three gateways with 40 areas on six cores also failed once.

**Cause.** A gateway has separate calls for each area's alarms, aggregates and frozen verdicts. Each concurrent call needs a connection, and a timeout of 1 s closed it. So a slow etcd got one handshake per area, attempt and second, which kept it slow.
The [earlier](etcd-handshake-storm.md) [remedies](../etcd-load.md) grow with the number of nodes, and do nothing with ten.

**Fix.** The unthrottled clients, except the coordinators, have two more rules.

- A request keeps its connection for 10 s, and its member gets no further one while it is overdue. If the member's kernel does not answer, the connection still ends after 1 s, so that a partition costs no TCP backoff.
- A client runs eight calls at once, and one more for each response since its last failed attempt. A fixed limit would be too low for a round trip of 100 ms.

| Start of that cluster, at a load average of 80 to 130 | Cores | Healthy |
|---|---|---|
| Before | 2, 3 | In none of six runs, within about 80 s |
| Only the call limit, which was the first guess | 2, 3 | In none of three |
| Only the longer connection timeout | 2 | Not within 68 s, in one run |
| **Both** | 3 | After 6, 34 and 34 s. Two cores were not tried |

**Tests.** The three `EtcdThrottlingTest`s of an unthrottled client. None covers the timeout for an unreachable kernel.

**Cost.** After a failure, a burst of N calls takes log2(N / 8) more transaction times. A member that loses power during a request is not used by that client for up to 10 s.

**Open.** The coordinators still close a connection after 1 s, and took as much CPU time as a gateway during such a start. They were left alone, because a commit must not wait behind other calls.
