# Finished requests used up a token's reserve

**Found by** CI, where `test_every_route_at_its_quota[reads]` got 429 once, after it had passed on the same commit.

The test's client sends one request at a time, with a token of its own, so its reserve of 8 concurrent requests should never run out. Our first guess was the reserve's rate of 50 per second,
which the polling nearly reaches. A build that logged both showed a full bucket, but 5 to 8 requests in progress in each of 15 runs on two cores, and 8 in five of them.

**Cause.** A request held its reserve until the main thread learned that its response had been written. An I/O thread writes at once, but queues the completion behind the writes of all its other
connections: here thousands of large responses to the noisy token. Meanwhile the client had read the response, and sent further requests through other I/O threads.

**Fix.** A request leaves the reserve when its handler has answered. It still counts against the role's quota until it is written. Unsent responses of the reserves can now exceed 8 per name,
so at `max_connections` the oldest of them makes room for a new connection if no idle one exists.

**Tests.** `HttpTest.UnsentResponseHoldsNeitherTheReserveNorTheLastConnection`, and the unchanged quota test.
With this fix and that of [the gateway's backlog](own-backlog-times-out-etcd.md), it passed 30 times in a row on two cores of a machine with a load of 50 to 80.
