# The network layer

## Problem

Nodes need framed messages, gateways an HTTP server, and the etcd client and the replayer an HTTP client, each with and
without TLS. No role may ever wait for a peer, and a dead or paused peer must not grow a queue. Earlier measurements put
one translation unit with Beast's asynchronous client and server at 33 to 38 s of compile time, and one with Asio and TLS
at 11 to 15 s. Three protocols on two stream types would pay that repeatedly.

## Decision

One class, `Connection`, owns the socket, TLS, the write queue and a timeout. Its header includes nothing from Boost. The
three protocols are subclasses that see only bytes, and Beast is used only as a parser. So TLS, shared buffers and
backpressure exist once. The price is one more copy of received bytes, from a 64 KB buffer, and a few lines of our own that
format message heads and chunks. Beast's stream functions were not built for comparison.

The transport's rules, and the reasoning behind each:

| Rule | Alternative | Why |
|---|---|---|
| At most once, dropping the oldest message | Acknowledge and resend | The roles already tolerate loss. Resending after an outage would deliver a backlog of expired snapshots |
| A connection carries both directions | One per direction | Halves the TLS handshakes, and a restarted node is reachable as soon as it has connected to anyone |
| Send on the newest connection | Incarnation numbers | A node connects only when it has no connection, so a new one means that the older ones are dead, or that both ends connected at once |
| `TCP_USER_TIMEOUT` of 2 s; 500 ms per connection attempt | Heartbeat messages | TCP's exponential backoff would otherwise outlast a partition. The kernel needs no traffic of ours for this |
| Connect in advance to coordinators always, to stores and gateways only up to 64 nodes | Always | 895 workers times 100 stores and gateways are 89,500 connections, most of them never used |

## TLS records

Asio's TLS stream makes one system call per record of 16 KB in each direction. `3db966b` replaces it with `TlsStream`, which
drives OpenSSL through memory buffers, encrypts up to 256 KB per send, and decrypts all that one read returns. 5,000 HTTPS requests of
200 KB over loopback took 2.82, 2.85 and 2.72 s of CPU time before, and 2.25, 2.33 and 2.29 s after, alternately on a busy
machine. The stream has no executor of its own, so a connection can also move between threads.

## What was checked

The unit tests pass under ASan and UBSan. At Cuvara's size, 20 faults in a row cost none of 53 snapshots (longest wait
347 ms, on 32 shared cores with a load average of 24 to 62). The faults were SIGKILL and a 3 s pause of nodes of every role, and
an emptied directory on a store and on a consensus node, each within 150 ms after a snapshot's time.

Recovery after a partition is reasoned, not measured: adding a `netem` queue failed on the development machine. The
64-node threshold is a guess.
