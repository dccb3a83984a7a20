# Lost telemetry

## Problem

A minute after its only broker stopped, a cluster was healthy: held and pseudo values kept every stream's frames coming, so not even
`gridse_missing_streams_total` moved. Retained messages were lost without any error too.

## Health

| Signal | Verdict |
|---|---|
| The zones' held and pseudo shares | Near 1 in normal operation with slow meters, and blind to switch states |
| The connection | Misses a broker whose devices are gone |
| Each point's last valid value, against the age that its row allows | Chosen, with the connection. It needs no new setting |

Gateways put a summary into their node reports, and the best informed one counts, because its frames are the ones used. Otherwise a
device that accepts one client would be a permanent fault. Single missing points do not affect health, since some always are.
A dead phasor unit would now block a rolling restart, hence `--ignore-telemetry`. Devices that fall silent behind a live broker show
only after their `hold_s`; `gridse_telemetry_message_age_seconds` allows a stricter rule.

## Retained messages

mosquitto drops a client's messages once 1000 are queued, and it queues all retained messages of a request at once. Reports on its
tracker show that QoS 1 has the same limit. So requests have 400 topics, and each waits for the previous acknowledgement. A wildcard
cannot be split, so the mapped topics that did not arrive are then subscribed by name and unsubscribed again.

Topics received of 39,000, from mosquitto 2.0.11 with default limits, through a relay of 100 Mbit/s on loopback, in alternating runs:

| Payload, subscription | 0.1.0 | Now |
|---|---|---|
| 150 bytes, by name | all, all, all | all, all, all |
| 150 bytes, wildcard | all, 36,770, all | all, all, all |
| 300 bytes, by name | 16,638, 16,409, 15,945 | all, all, all |
| 300 bytes, wildcard | 16,256, 16,474, 17,242 | all, all, all |

Socket buffers of several MB hide the loss on loopback, which is why the test uses large payloads. An unacknowledged request is
repeated, because a full queue drops acknowledgements too. With a delay of 5 s for that, the wildcard's dry run took 8.9 to 10.0 s.
Doubling from 0.5 s gives 4.0 to 5.0 s, against about 3 s for 0.1.0.

## Waiting for dead points

One dead point made its stream take the whole wait in every snapshot. Ignoring every point that missed three snapshots would lose
each value of a meter that reports once a minute, if it is slower than the others. So the limit is three of the point's own
intervals. A gateway that has lost a source still waits in full, or it could overtake the gateway that has it.

## The link monitor in 0.4.0

A gateway probes the broker every 50 ms. The answers queue behind the messages, and so bound their delay.

| Answer | Effect |
|---|---|
| Over 150 ms late | A value without a time is measured only if its whole possible delay is within `tolerance_ms` |
| Over 500 ms late | A stall: the gateway's frames come last, and its states are unknown. It reconnects after 10 s |
| Lost, or behind a silence and a backlog of 16 KB | A gap, like a disconnection: retained messages are requested again |

A source counts as connected once each mapped topic has been requested.
