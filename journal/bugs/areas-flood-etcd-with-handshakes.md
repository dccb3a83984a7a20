# A few gateways with many areas kept etcd down with TLS handshakes

**Found by** an independent tester, in a fault run with 70 areas and five gateways on six shared cores.

**Symptom.** Four minutes after the clients had stopped, etcd still had no stable leader. Each gateway opened about 280 connections per second, and spent half a core in libcrypto.
An idle cluster of that shape on two cores was not healthy 80 s after its start, in four of four runs with 40 or 70 areas. With seven areas it was healthy after 4 s. Three gateways with 40 areas on six cores also failed once.

**Cause.** A gateway has separate calls for each area's alarms, aggregates and frozen verdicts. Each concurrent call needs a connection, and a timeout of 1 s closes it. So a slow etcd got one handshake per area, attempt and second, which kept it slow.
The [earlier](etcd-handshake-storm.md) [remedies](../etcd-load.md) count the nodes, and do nothing with ten of them.

**Fix.** Every client but the coordinators has a slow start. It runs eight calls at once, and one more for each response since its last failed attempt. The others wait in the existing queue.

A fixed limit was rejected by reasoning: at a round trip of 100 ms, a limit low enough for this case would be below the rate that the areas' alarms need. A longer connection timeout would delay the recovery from a partition by TCP's backoff.

**Test.** `EtcdThrottlingTest.UnthrottledClientSendsFewCallsAfterAFailure`, and `ResponsesRaiseTheCallLimitOfAnUnthrottledClient` for the growth.

**Cost.** After a failure, a burst of N calls takes log2(N / 8) more transaction times. Nothing changes with up to eight concurrent calls.
