# The log of an abandoned creation was reported as lost records

Found by `simulate --consensus`, in 2 of the first 25,000 seeds from 7,000,000, such as 7021562. No release had it.

Since [a cluster can be created again](hang-during-creation.md), a member can hold a log of an earlier attempt, under another cluster ID. etcd marks the entries with which it creates a
log as committed. So that member saved it as `etcd.lost-ID/`, and the status stayed degraded with "acknowledged records were dropped", although nothing had been written.

Those entries have term 1, in which there is never a leader. A log that has committed nothing later is now saved as superseded.

Test: `LogActionTest.LogOfAnAbandonedCreationIsNoLoss`.
