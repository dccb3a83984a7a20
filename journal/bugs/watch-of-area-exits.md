# The watch of an area exited if the cluster was unavailable at its start

**Found by** black-box testing. Without `--area` the command waits.

**Cause.** The request for the area's gateways was the only one outside the retry loop.

**Fix.** It is retried like the others. No cost.

**Test.** `test_watch_of_an_area_waits_for_an_unavailable_cluster`.
