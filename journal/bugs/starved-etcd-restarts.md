# A starved etcd was restarted for ever

K40, from [the journal](../etcd-recovery.md). An etcd that does not serve is stopped after a timeout, which grew by 1.5 s per failure up to
22 s. One that needed longer to start never got to.

The timeout now also doubles with each consecutive stall after the first, up to an hour. Exits do not count, since a full disk would
otherwise make the timeout long for no reason. Watching etcd's CPU time was the alternative, but a healthy etcd without a leader uses CPU too.

Cost: after three stalls in a row, a hung etcd is replaced later than before.

Test: `StarvedEtcdEventuallyGetsEnoughTime` in `tests/unit/storage/member_supervisor_test.cpp`, in which etcd needs 60 s. It was not
measured with real processes at 1% of a core.
