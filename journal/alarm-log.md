# The alarm log

## Problem

An area's alarms are one etcd value, which has space for 200 cleared ones. A storm on a network of 200 feeders evicted all earlier alarms at once, with their acknowledgements,
and a weekly report could say nothing about alarms. The log had to be as durable as estimates without a new storage mechanism.

## Where an evicted alarm goes

Only the last option was built.

| Option | Verdict |
|---|---|
| One etcd key per alarm, for ever | etcd would grow without bound, and a transaction has at most 128 operations |
| Log an alarm when it clears | It can still be acknowledged, so the log would need updates. An evicted alarm never changes |
| Write a blob, then name it in the evaluation's transaction | Alarms would wait for the stores. An acknowledgement between the two steps needs another blob, and each clearing would write a blob of one alarm |
| A buffer inside the area's value | That value is at etcd's size limit, and is rewritten in every snapshot |
| **The evicting transaction puts them under a key of their own. By 256, they move into a block of the aggregates' format** | Each step is one compare-and-swap, so an alarm is in exactly one place, and one transaction reads all three |

The size of that transaction needs no new limit. An evicted alarm is smaller than the open one whose clearing has evicted it, so the evaluation of a backlog only has to stop after a snapshot with evictions.

A block is an `AggregateBlock` with one opaque bucket. So the pages, the retention and the backup's traversal are those of the aggregates, and the schema gained one field.
A block's range ends at its last eviction, not its last clearing: acknowledged alarms are evicted first, so only the former ascends, which the search through the pages needs.
Expiry is rounded up to a day, since each further ten minutes would be another segment on every store.

## A mistake

The first cursor of a response was simply a lower `to`. But an alarm that was raised before `from` and lasted into the range can be on a later page, whose `to` would precede `from`. The cursor is now a parameter of its own.

## Time

`benchmarks/long_history.py`, through the Python client, three reads each. The large log was read on four cores at d9086c4f, and the small one on two, of a busy machine.

| Read | A log of 10,000 alarms | Of a million |
|---|---|---|
| A day, a year ago | 28 alarms in 16 to 22 ms | 2,759 in 0.10 to 0.17 s |
| The last week | 191 in 13 to 22 ms | 19,178 in 0.63 to 0.65 s |
| One feeder's year | 50 in 33 to 67 ms | 5,000 in 2.5 to 4.4 s; 1.4 to 1.6 s in another run |
| Everything | 0.33 to 0.41 s | 37 to 48 s |

The console showed the first page of the large log after 0.6 s. The 40 µs per alarm are far from the speed of the 120 bytes that it has: a third is the Python client, and most of the gateway's part builds a JSON tree.
A binary table would remove both, but its columns cannot hold users' names. An old range reads the chain of pages one by one, 31 per million alarms.

## Attempts to break it

Black-box runs on real processes raised 27,000 alarms in 1 to 12 areas, with 2,300 acknowledgements and 150 kills and pauses, and then paged, restored and expired the log. None was lost or repeated.
