# `gridse up --workers N` could start only removed workers

Found by black-box testing: after draining worker-0 and worker-1, `--workers 2` started exactly those two, and the cluster was never ready.

`up` numbered the workers from 0. Only etcd knows which names are removed, and it does not run yet. Asking a gateway after the start would need a second
start with another configuration. Workers hold no data, so another number of workers now gets new names throughout, and the same number keeps its names.

Test: `test_up_with_fewer_workers_starts_no_removed_one`. Cost: the workers' names change with their number.
