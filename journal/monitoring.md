# Metrics without a connection to every node

**Problem.** An operator needs outcomes, the wait by stage, redundancy, disk space and certificate expiry. The only source
was `/v1/status`, in which one gateway pings every node. With 50 scraped gateways and 1,000 machines that is 50,000 TLS
connections, and 1,000 handshakes cost one core 6 s.

## Where the metrics are served

| Option | Verdict |
|---|---|
| An HTTP endpoint on every node | The Prometheus convention. But it adds a port, tokens and 1,000 targets, and workers have no HTTP server. Not built |
| Gateways ping on each scrape | The connections above. Not built |
| Coordinators poll all nodes | They have the connections. But a round with 1,000 TLS peers occupies the main thread for about 45 ms, which may fall into a snapshot. Not built |
| **Nodes report to the coordinators at a random phase; gateways ask both** | At most 200 small messages per second, evenly spread. The only new connections are the six from consensus nodes |

The gateway takes the union of both answers, because a coordinator that has just restarted knows no node. The price is that
all nodes look down when both coordinators are, and that a failure shows only after four report intervals. `/v1/status`
therefore still pings. A scrape of a 13-node cluster is 15 kB and took 19 to 40 ms with curl, TLS handshake included, on
an overloaded machine. It was not measured at 1,000 machines.

## Wait by stage

The committing coordinator writes five times into the commit record. A separate message to the gateways could be lost, and
would come from the loser of the commit race as well. The record has exactly one author, and reaches every gateway anyway.
The counts of stale zones and missing streams are in it too, so no gateway reads a manifest just to count.

The gateway observes the log through a callback. An internal subscriber would have been less code, but a waiting reader makes
its gateway poll etcd ten times per second.

Histograms cannot explain one slow snapshot, so `/v1/timings` lists the last 1,024. Its first use separated etcd elections
(`commit` near 200 ms, all else normal) from CPU starvation (every stage slow); see certificate-rotation.md.

A skip's reason is text with numbers in it, which as a label would give unbounded series. Matching on the text would break
silently with a rewording, so the record has an enum beside it. Each reason is exported as 0 from the start; otherwise
`increase()` misses the first skip.

## Alerts

`promtool test rules` runs an hour of healthy series and then an hour of faulty ones, and expects no alert and then exactly
the listed ones. The healthy hour has one missed frame, a 10-minute repair, and one gateway that considers a worker down. A
second test compares the metric names of a live TLS cluster with those in the rules and in the manual, because a rule on a
misspelled name never fires.
