# A gateway with a cut path kept the standby from connecting

**Found by** an independent tester (scada-11). Five snapshots in a row had no value of the outstation.

**Cause.** After a timeout, the first gateway retried after 100 and 200 ms, before the standby's stagger of 250 ms had ended. Each attempt withdrew the standby's permission for 5 s.

**Fix.** After a timeout or a failed attempt, a gateway has the longest stagger until each peer has begun an attempt. A connection that ends while it delivers is still renewed after 100 ms.

**Test.** `test_standby_connects_after_the_first_timeout_of_a_cut_path`.

**Cost.** With two gateways, a failed attempt is repeated by the same gateway after at least 0.5 s instead of 0.1 s.
