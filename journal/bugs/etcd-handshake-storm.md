# etcd never recovered from a burst of clients

**Symptom.** On 449 one-core machines with 4 million buses, etcd lost its leader in the eleventh snapshot and had none three minutes later. Its members were saturated, had 900 connections each, and logged `rejected connection ... EOF` 100 times a second.

**Cause.** With stale zones, the 100 area nodes read their freshness from etcd. Only gateways had a hedge delay and a timeout that grow with their number, so the area nodes hedged after 30 ms, and each opened a TLS connection to all five members.
That delayed Raft's heartbeats beyond the election timeout of 100 ms. From then on, every request of 200 clients timed out, which closed its connection, and the next one began another handshake.
A member without a leader also asked all 100 stores for their positions in every tick, and relayed each reply to the others: 11,500 messages per period.

**Fix.** Area nodes count as clients. A request keeps its connection for 100 ms per client, even after its caller's timeout, and a member with such a request gets no further one. So the handshakes follow etcd's answers. Stores that have answered are asked again eight at a time.

**Test.** `EtcdClientTest.SendsNoTransactionToAMemberThatHasAnOverdueOne`.
