# Process supervision and deployment

## Problem

`gridse up` runs 14 nodes and 3 etcd members. Each node leads its own process group, so a signal to the supervisor's group
reaches none of them. If the supervisor were killed, they would keep their ports and the next `gridse up` would fail.

| Option | Result |
|---|---|
| Kill the process IDs in the old `cluster.json` at the next start | Rejected: IDs are reused, and the orphans run until then |
| Each child exits when a pipe from its parent closes | Rejected: neither etcd nor a paused node would notice |
| `PR_SET_PDEATHSIG` with SIGKILL | Chosen. It needs `fork` rather than `posix_spawn` |

The supervisor's death is therefore the failure of its whole machine, which a deployment tolerates anyway. Killed processes
release their locks and ports asynchronously, so a start waits up to a second for each before it reports an error.

## One directory per machine

`gridse init` writes a self-contained directory for each host, so that no machine gets another's key or the authority's.
`cluster.toml` lists every node and is the same everywhere, so the copies are hard links. For 1,000 hosts the command
takes 1.6 s and writes 44 MB, half of it the two coordinators' copies of the network.

## What went wrong

- **TLS was off by default.** CLI11 2.1 assigns 0 to a `std::optional<bool>` that is bound to a flag, so "not given" became
  `--no-tls`. A test of the default caught it; tests that pass `--tls` would not have.
- **etcd never formed a quorum with TLS.** It compares a peer's certificate with the connection's *source* address. From
  127.0.0.3 to 127.0.0.2 that is 127.0.0.1, and a host with two interfaces or behind NAT would fail the same way. Adding
  127.0.0.1 to each certificate would have fixed only the test. The members run with
  `--experimental-peer-skip-client-san-verification`: the authority signs only this cluster's machines, and etcd's client
  port accepts the same certificates from any address.
- **etcd's log records the peer addresses**, so resuming with another `--base-port` moves every port but those three.

## First figures

Commit 282c8c8, `gridse up --demo --snapshots 300`, on 32 cores shared with compilers (load average about 20 to 90): ready
1.6 s after the nodes started, 300 hits of 300, wait p50 315 ms, p99 586 ms, maximum 623 ms. After 180 snapshots each store held
857 MB, and the 14 nodes' resident memory summed to 1.85 GB.

Much of that memory seems to be free space in glibc's per-thread arenas. Three alternating runs of 8 snapshots:

| `MALLOC_ARENA_MAX` | Proportional set size, MB | CPU, s | Wait p50, ms |
|---|---|---|---|
| Unset | 1065, 1110, 1066 | 14.9, 18.2, 16.0 | 146, 192, 324 |
| 2 | 785, 849, 824 | 22.1, 16.7, 16.5 | 194, 295, 328 |

The limit saves a quarter of the memory, but the load rose from 20 to 59 during the runs, so a cost in time is neither shown
nor excluded. It is not set.
