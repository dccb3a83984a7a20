# A long election discarded a finished estimate (K20)

A coordinator repeated a failed append until 100 ms after the commit cutoff, and then recorded a skip as soon as etcd answered. That append could as well have published the estimate, which was durable.

It is now repeated until the next snapshot's commit cutoff. The estimate misses its deadline, but is in the history. An outage of over a period still skips it.

Test: `FaultToleranceTest.LongElectionCostsNoSnapshot`.
