# One token could use up the writes of alarm settings

Found by `test_every_route_at_its_quota[others]`, which failed once on a loaded machine: the operator's `PUT /v1/alarms/settings` got 429.

Another token had 128 such requests in progress, which is the route's limit. The quotas of the roles keep a reserve for each token name, but the limits of single routes did not.
The same held for acknowledgements and histories. These three routes now admit one request per name beyond their limit. Audits, weights, activations and backups do not, because one request can take much of a gateway's memory.

The system test is unchanged. `ConcurrencyLimitTest.OneTokenNameCannotUseUpARouteWithAReserve` fails without the fix.
