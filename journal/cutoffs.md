# When to stop waiting

## The problem

The design gave each stage a fixed cutoff: frames 400 ms, zones 550, feeders 700, shards 850. With all four workers of
the preset confined to one core, the cluster published stale zones in 13 of 30 snapshots, although the complete estimate
needed only about 750 ms. A fixed cutoff cannot tell a stalled zone from a slow cluster. An estimate with a stale zone is a
miss however early it comes, and a complete one at 1.2 s is a hit.

## Options

Fixed cutoffs (before `ab2147b`) against cutoffs that move back, by at most 400 ms, while inputs keep arriving (`ab2147b`).
Three alternating runs of 10 snapshots each, on a host with a load average of 70 to 95:

| Confined | Cutoffs | Hits | Longest wait per run, ms |
|---|---|---|---|
| All workers on 1 core | fixed | 5, 6, 6 | 1353, 1058, 975 |
| | moving | 10, 10, 10 | 1165, 1158, 1091 |
| Everything but etcd on 2 cores | fixed | 8, 10, 9 | 1443, 793, 968 |
| | moving | 10, 10, 10 | 1015, 1063, 1062 |

A stall makes no progress, so it is still cut off early. With one zone of the preset sleeping 3 s on both twins
in every snapshot, 15 of 15 estimates had exactly one stale zone, with a wait of 728 ms at the median and 793 ms at
most (load average 87).

The first version also let workers extend their zone timeout by their rate of progress. `589653b` removed that: once a
worker runs only a few passes at a time ([overload.md](overload.md)), a started zone finishes quickly unless it is stalled.

## Wrong guess: wait whenever the last factor can still arrive

The feeder cutoff first moved whenever the last factor was expected by 1,100 ms. But the downward pass takes about half
as long as the upward one. In simulation, workers slowed 16 times lost 3 of 4 snapshots entirely, while those slowed 12
times published all zones and those slowed 25 times over a third. The cutoff now moves only if the last factor is expected by
850 ms, and no slowdown of the nine tried from 1 to 100 times lost a snapshot.

## Other decisions

- **Coordinators own the cutoffs.** A worker runs an incomplete pass only when a coordinator requests its factor. The same
  message triggers retransmission, and reaches workers that received no slice at all. Workers need no wall clock, so a
  worker with a fast clock cannot give up early.
- **Cutoffs stop shrinking below a period of 500 ms.** At 100 ms, pure scaling would leave 7 ms for the zones and 27 ms
  for the commit. Neither scheduling jitter nor an etcd election scales with the period. Snapshots overlap instead.
- **A silent stream is always waited for.** The design proposed to stop waiting after several snapshots. Then an estimate
  can commit before the returning stream's first frame arrives, and withhold buses that were measured. We pay a wait of
  400 ms while a stream is down, which is within the deadline. This was not built both ways.
