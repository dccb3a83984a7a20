# One reader could starve the others

Recorded by the project as K48. Quotas are per role, so one client that polled without a pause gave every other reader 429, and its reads of old
estimates went before theirs.

A quota per token was rejected in request-limits.md, because 1,000 readers may share one. That still holds. Instead each token name has a small reserve,
8 concurrent requests and 50 per second, which admits a request that the role's quota refuses. All of a client's requests draw on its reserve while it
lasts, so the client that has used up the quota has none left. The read queues serve the names in turn.

Readers that share a name are still not protected from each other. The fix has no measurable cost: one map lookup per request.

Tests: `HttpTest.ReserveAdmitsOnlyAClientWithFewRequests`, `RouteLimitsTest.ReadsDelayNeitherAlarmsNorOtherClients`, and
`tests/system/cluster/test_read_overload.py`.
