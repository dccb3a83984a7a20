# Rotating certificates and the authority

**Problem.** Every process read its TLS files once, and there was no way to withdraw a leaked key short of a new cluster.

## Options

| Option | Verdict |
|---|---|
| Copy the files and restart each machine | A new authority takes three steps, so 3,000 sequential restarts at 1,000 machines. Not built |
| Send keys over the cluster's own connections | A machine with a leaked key would receive its replacement. Not built |
| Cross-sign the new authority | Saves a step, but distrusting the old one still needs everything below. Not built |
| **Reload the files, in three verified steps** | Built |

Each new connection reads the two certificate files and compares their digests. Modification times are unreliable after
`scp -p`. A context is replaced only if the new files are valid, since a certificate and its key never arrive together.

Reloading alone revokes nothing: connections between nodes last for months. So a listener closes those that it accepted under
another authority file. Closing them all at once would cost a coordinator 6 s of handshakes at 1,000 nodes, so only the
accepting side closes, one connection per 50 ms.

etcd 3.4 reads its certificate for each handshake but its authorities only at startup. Its supervisor restarts it when
both other members have voted for 1.2 s and no member with a smaller name is waiting to do the same. If two ever restarted
together, the ordinary recovery would run: an outage, but no loss.

The dangerous mistake is to start a step before every machine has the previous one, which partitions the cluster. So nodes
report the digests of the files in use, a consensus node those of its running etcd, and `gridse rotate authority` refuses
until they match.

## Measurements

Three `gridse start` machines on loopback addresses of one 32-core host, with a switch in every fifth snapshot. One round renews
the certificates and replaces the authority, which takes 15 to 20 s and six etcd restarts. Unrelated builds kept the load
average between 45 and 70.

| Network, period | Scheduling | Rounds | Published | Hits | Wait: p50, max |
|---|---|---|---|---|---|
| 40,000 buses, 2 s | Default | 6 | 60 of 64 | 57 | 813 ms, skipped |
| 800 buses, 250 ms | Default, at the same time | 6 | 500 of 500 | 431 | 94 ms, 855 ms |
| 40,000 buses, 2 s | 6 cores, nice -10 | 5 | 42 of 42 | 42 | 434 ms, 786 ms |
| 800 buses, 500 ms | 6 cores, nice -10 | 3 | 110 of 110 | 110 | 55 ms, 200 ms |

The first two runs say little about rotation. Their slowest snapshots were slow in the compute and disk stages, and both
clusters missed in the same seconds. There was no control run without rotation under that load.

In the last two, the visible cost is a `commit` stage of up to 201 ms instead of 8, in a few snapshots. I expected one election per
three restarts. In the log that I read, the term rose with every restart: each new leader was the next member to restart.
Transferring the leadership first would avoid that. It is not built, because 200 ms is well within the deadline.

Not measured: separate machines, and more than three of them.

## Tokens

A name may have several secrets, so a rotation is two edits of `cluster.toml`. The newest secret is the first of its name in the file,
which spares a timestamp and makes the admin token in `cluster.json` the new one after the first step.

## Validity

Machine certificates were valid for ten years, and Apple's systems refuse more than 825 days between the two dates. The 30 days
of backdating count, so the validity is 790 days. A separate short certificate for HTTPS would have kept the nodes' own
connections alive for ten years, but frames and readers use HTTPS too, so its expiry would stop the service all the same.
An expiry is now within a cluster's life, and not every site runs Prometheus, so `gridse status` and the console warn too.

## The rules in 0.4.0

When its `ca.crt` changes, a node closes its inbound connections from other nodes, 20 per second, so that each peer
authenticates again. etcd reads that file only when it starts, so its members restart one at a time, each only while
all other members serve. After step 3, the old certificates are refused.

A starting node with incomplete TLS files is retried every 2 s. `--revoke-old` lists the removed secrets' fingerprints in `site/revoked_fingerprints`, so that a later rotation can distinguish them from secrets that were added on a machine.
