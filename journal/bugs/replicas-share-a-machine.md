# Copies, twins and quorums ignored machines

Found by black-box testing. Each time the status was healthy, and one machine's failure then lost estimates or stopped publication.

| Case | Cause | Fix |
|---|---|---|
| 1 | A drain counted the remaining nodes | It counts their machines, and is refused if it lowers them below the role's need |
| 2 | A reference kept every named store that was active, also if a restore had put them on one machine | Such a copy belongs on a substitute, like that of a drained store |
| 3 | Four stores on three machines all gave the time, so one machine held half of them | One store per machine gives it |
| 4 | An area's gateways were neighbors in the list, and the last and the first can share a machine | The second is the next on another machine |

The first plan was a check that enumerates, per machine, every quorum, area and blob that it would break, and refuses such layouts.
That would have refused `--stores 4` and `--gateways 5`, left existing clusters degraded without a way out, since gateways cannot be
drained, and could not see old references at all. Making each selection choose distinct machines leaves one condition to check: that a role
has as many machines as replicas. `failure_domains.h` has it, for `init`, `drain` and the status. `add` takes only new hosts, so it
cannot break it, and a restore writes through the same selection as any other write.

Because the copies' places are computed, repair also spreads the blobs of a cluster that 0.2.0 had drained or restored onto too few
machines, once it has enough. The status counts a feeder's workers by machine, which covers a placement that lags.

Cost: a few more map lookups per blob. With `--gateways` as in case 4, one gateway may serve more areas than the others.

Tests: `tests/unit/protocol/failure_domains_test.cpp`, one for each ID.
