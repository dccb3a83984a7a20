# Any local user could alter the commit log

Recorded by the project as K46. Without a `[tls]` table, etcd's client and peer ports had no authentication. That was the default of
`gridse up`, and so of the packaged standalone service: a plain HTTP request could read or replace any key.

## Fix

etcd always requires mutual TLS. Without `[tls]`, each node derives an Ed25519 authority from the cluster's `secret`, and issues itself a
certificate at its start. The files are `memfd`s, which etcd opens through `/proc`, so a full or read-only disk stops no further role.
The certificates never expire, since the secret does not either. The gateways' URLs and `cluster.toml` are unchanged.

| Option | Verdict |
|---|---|
| Turn on `[tls]` under `gridse up` | Not built. Every client URL would become HTTPS, and the cluster would stop after 790 days |
| etcd's users and passwords | Not built. They do not cover the peer port, which accepts Raft messages |
| Unix sockets | Not built. They do not cover `gridse init --no-tls` |
| A proxy that checks the peer's user ID | Not built. It puts the supervisor's event loop into the path of a 100 ms election timeout |

## Stored peer URLs

etcd dials the peer URLs in its own log, which were `http://`, so an upgraded cluster would never form a quorum.

`member/update` was the first plan. It needs a quorum over plain HTTP first, and a member with an old disk can then disagree with its peer
about both schemes, so that neither can dial the other. Instead each node rewrites the scheme in its log's configuration entries and in its
snapshots before etcd starts. All members do, so their entries stay equal. A log that was current stays current, so two of three members
resume unattended. The copy of the members in etcd's database keeps `http://`: etcd 3.4 and 3.5.1 or later read the members from the
snapshot (etcd pull request 13348). etcd 3.6 would need a `member/update` first.

Cost: TLS on etcd's connections, as in every cluster of several machines, and one more read of etcd's log at a consensus node's start.
Release 0.2.0 cannot open the data of a cluster without `[tls]` afterwards.

Not changed: all machines trust each other, so with `[tls]` any machine's key gives full access until the authority is replaced.

Tests: `tests/system/cluster/test_etcd_access.py`, and `tests/unit/storage/peer_urls_test.cpp` for the upgrade.
