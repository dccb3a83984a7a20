# The status says what is at risk, and what is lost

**Problem.** After all copies of some estimates were destroyed, reads gave 503 and the status was healthy: stores compare their blobs with each other, and all agreed on the absence.
And with one store paused, the status said that the two intact ones "may lack blobs", with "Synchronized stores 0", but not what the next failure would cost.

## Finding lost estimates

| Option | Verdict |
|---|---|
| Report failed reads | Nobody reads last week's estimates until they are needed. It is kept as a hint |
| Store a count of blobs per snapshot, and compare it with the stores | A new stored field, and no help for older estimates |
| Walk the log from the newest estimate | At ten checks a second, a loss of a month ago would be found after days |
| **Check at halving strides, and bisect at each failure** | Chosen. A range of a fraction f of the history is found after about 1/f checks, and its ends after 2 log2 n more. The state is two entries per range |

It runs in the coordinators, which already poll every store and read the log; in the gateways it would run once per gateway. A check reads the manifests and layouts, and has the stores verify shards and plans without
sending them. A pass starts only if two stores have changed since all last had their copies, or at a coordinator's start, and covers only earlier estimates. So a fresh cluster, and one that loses one store, pay nothing.

A timeout counts as unreadable, because an estimate whose only copy is on a stopped store is unreadable. The first failure is confirmed with a timeout of 10 s, a coordinator without etcd or a clock quorum records nothing,
and the ends of each range are checked again every 5 s. With a retention of `forever` the problem would never end and would hide the next one, hence `gridse accept-loss`, which is one etcd key per range.

## What is at risk

`assess_losses`, which `init` uses too, gets the nodes that are unreachable, cannot write, do not vote or are not ready beside a ready peer. It knows only new estimates, so the status adds one rule for the old ones:
a domain may hold last copies if a valid set of stores exists among its own, the stopped ones, and those that have not caught up with it. A store that returns with an intact disk is flagged for the seconds of its scan,
since nobody can tell it from an old disk before that.

`RedundancyTest.HealthyClusterSurvivesEveryToleratedLoss` runs seven layouts in virtual time. For every site and every tolerated set of machines it stops or wipes a random one, publishes, restarts it, and
destroys the set at the first healthy status. Publication must go on without a skip, and every estimate must read back with equal bytes. etcd is a model there.
