# Reading IEC 104 and DNP3 outstations

## Problem

A utility's switch states and feeder measurements come from outstations that report by exception. With a hand-written bridge to MQTT, opening one spur made 96 of 97 buses
unobservable until the next interrogation, and the user owned the bridge's redundancy, quality codes and heartbeats. Debian has no library for either protocol.

A protocol is a `Session` with three operations: start, probe and poll. `Master` has the supervision, and `Tracker` the holds and the copies between gateways, each once.
c104 and yadnp3 are the peers in the tests, as separate processes, and tshark decodes both directions.

## When is an unchanged value current?

| Option | Result |
|---|---|
| Hold it while the connection is open | Not built. A stalled link would confirm old values until the timeout, and a frame of held values takes the whole wait of 912 ms |
| Probe every 50 ms, as for MQTT | Not built. About 160 MB a day on a metered link |
| Poll everything at each snapshot | It is `poll_interval_s`. As a default it would saturate slow links, and values within their deadband would repeat as `measured`, and so count as frozen |
| Probe around each snapshot | Chosen. Four probes for IEC 104 and three for DNP3. The frame leaves about 50 ms after the snapshot's time, or one round trip after it |

A DNP3 read of the event classes is an exact probe. TESTFR is not: the link layer answers it ahead of queued events. So an answer confirms only the previous probe, and only if fewer than eight
frames came between the two. The first design required a silent interval. On paper, a link with 50 events a second and a round trip of 50 ms is silent for two probes 0.7% of the time,
and a concentrator never, which would also have stopped the ordering of switch reports. A saturated link is therefore confirmed 0.5 s late, and nothing on it is `measured`.

## Device clocks

An interrogation has no usable time, and events do. Ordering both by time would let a clock that is an hour fast hide every later poll. One connection already orders them, so the
tags order nothing. They only narrow the interval that the probes give. Events from before the connection are discarded, because a poll's answer can overtake them.

## An outstation for one master

| Option | Result |
|---|---|
| Both gateways connect, as to a phasor unit | It is `concurrent_masters`. As a default, an outstation that closes its previous connection would alternate between them for ever. An IEC 104 redundancy group is worse: it may stop sending to the first master, and still answer its TESTFR |
| A lease in etcd | Not built. It takes an election's time, and knows nothing of which gateway can reach the device |
| The gateways tell each other their links every 100 ms | Chosen. The later connection wins, because that is the one that the outstation serves |

The standby first pulled values with the existing replication. By its cursor, each pass of 50 ms would have copied all points again, so the connected gateway pushes them once per snapshot.
The first version dropped the copy whenever no gateway said that it was connected. A killed gateway restarts within 150 ms and says just that, so the test lost a snapshot.
Values now end on a failed attempt, or when every gateway has been disconnected for 0.3 s.

The same message settles when a stream has failed. One gateway's closed connection proves nothing, since the other may have the values. A source is not awaited once each gateway has stated,
after the snapshot's time, that it had no connection from before it. A silent gateway states nothing, so the snapshot then waits as before.

## Measurements

`benchmarks/outstations.py` runs 14 peers with 20,176 points, each of which changes in every snapshot, and 47 switchings in 300 snapshots.

The first runs shared four cores with each other and with builds, at a load average of 70 on 32 cores: 288 hits over DNP3, and 243 over IEC 104. They found a
[bug](bugs/poll-after-switching-ends-hold.md). Both clusters skipped snapshots at the same time when tests started on those cores, one of them 43 in a row. Its logs were not kept.
Pausing the outstations, etcd, both gateways or all nodes for 4 to 7 s did not reproduce that: each cost at most four snapshots.

After the fix, `--seed 2` (20,601 points, 47 switchings) ran with both clusters and all 28 peers on the same four cores, at a load average that fell from 180 to 33:

| Protocol | Hits | Wait, p50 | Wait, p99 |
|---|---|---|---|
| DNP3 | 300 of 300 | 212 ms | 416 ms |
| IEC 104 | 289 of 300 | 250 ms | 826 ms |

**IEC 104 has not shown 300 of 300.** All 11 misses fell in the first 161 snapshots, while builds and tests shared the machine. Two were skipped at the commit cutoff, and nine had other values than those
scheduled for them. One of the nine had 6,742 unobservable buses, and the next one differed in whether a switching took effect. No gateway logged the loss of a link. The benchmark does not record when a peer really
sent its values, so it cannot tell a late peer from a late master. Record that, and repeat the run on an idle machine.

The telemetry thread took 120 to 130 ms per snapshot at the connected gateway, and 55 to 60 ms at the standby, on that loaded machine. Its profile is flat: the largest function,
the lookup of a point's address, has 5% of the gateways' samples. That is 6 µs per value, against 0.3 µs for MQTT messages with many values, because each value is a message with a string as its address.
An index by number would be the next step. It is off the critical path unless all events arrive at the snapshot's time.

## Two races in the system tests

Both failed once in a full run, with DNP3. Neither was reproduced on demand; the causes come from the gateways' logs.

- The takeover test expected `held` and got `measured`. Its snapshot fell on a full minute, when the default poll runs, so `measured` was right. The tests that expect `held` now poll once a day.
- The stall test expected no value and got the held one. It had seen the breaker unknown less than a second after the reconnection, too early for the stall to cause that, and the link had not timed out
  by the snapshot. The status probably still described the preceding restart. The test now waits until the breaker is known before it stalls the link.
