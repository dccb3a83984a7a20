# The order of a worker's work

## The problem

The first worker gave every pass to the thread pool as soon as its slices were complete. With a FIFO pool, that runs
breadth first: all inputs, then all zones, then all feeder factors. When the workers were starved of CPU, 15 of 15
snapshots were skipped, 14 with "no worker reported a result": every feeder was started and none finished. Both twins also
computed the same feeders in the same order, so the second twin added nothing.

## Options

1. Breadth first (before `589653b`).
2. At most 8 passes at a time. Each feeder has a primary twin, balanced by cost, and a worker runs its primaries before
   its backups. Workers drop a snapshot as soon as it is decided (`589653b`). This is hedging without a timer: idle cores
   run the backups at once, and busy cores only when nothing else is left.
3. The same, and no pass starts while a shard of that snapshot is being computed or written.

The host was too busy for a controlled slowdown, so 1 and 2 were compared in simulation: the preset on four one-core
workers, each task charged its measured CPU time multiplied by a factor. Four snapshots each; 697 zones in all.

| Slowdown | 1: fresh zones | 1: wait, ms | 2: fresh zones | 2: wait, ms |
|---|---|---|---|---|
| 1 | 697 | 236 to 270 | 697 | 152 to 169 |
| 8 | 273 to 298 | 1262 to 1288 | 513 to 697 | 935 to 1179 |
| 16 | 110 to 155 | 1235 to 1272 | 267 to 301 | 915 to 1035 |
| 25 | 52 to 91 | 1209 to 1249 | 133 to 188 | 953 to 1007 |
| 100 | 1 to 4 | 849 to 1343 | 10 to 30 | 899 to 1021 |

Without any slowdown, option 2 also cut the workers' CPU time from 931 to 654 ms per snapshot, because backups are
cancelled. Its three parts were not measured separately. A first comparison looked even better, and was wrong: the two
programs ran on different cores of a shared host, and the same work took 414 ms in one run and 598 ms in another. The
table is from both programs sharing one core.

The simulation does not charge the main thread, and real processes did worse than it predicted. With workers
stopped for 19 ms of every 20, corrections still competed with new passes that could no longer be used. Option 3 fixes that.
Snapshots published (in part) out of 10, in alternating runs:

| Option | Run 1 | Run 2 |
|---|---|---|
| 2 | 4 | 1 |
| 3 | 8 | 7 |

The same cluster had every snapshot a hit at 4 ms of every 20, so this is about four times the load that it can serve. The other
snapshots were reported as skipped. Resident memory, etcd aside, grew by at most 85 MB during these four overloads, and the first
snapshot after it was a hit in every run.

## No gain without overload

The simulation predicted a third less wait for option 2 even without a slowdown. On twelve one-core machines with TLS, the
median went from 621 to 601 ms (other changes landed between the two runs). The simulation charges only the workers.

The limit has no measurable cost on a many-core host either. Median waits of four alternating runs of 8 snapshots, at a
load average of 125 to 170: 610, 696, 552 and 675 ms with 8 passes; 717, 691, 531 and 629 ms with 32; 759, 664, 501 and 622 ms
without a limit. That noise could hide a cost of tens of milliseconds, so repeat it on an idle host before tuning latency.

## Left

Nothing sheds whole snapshots at the gateway. If gateways or stores are the bottleneck, every snapshot can be too late, and
all are skipped until the overload ends; that happened with the whole first cluster on less than one core. Option 2 also
published nothing when four workers shared one core with 32 busy loops, the case that started this entry; option 3 was
not run there. With
overlapping snapshots (a period of 250 ms), overloaded workers publish very uneven fractions, from 2 to 106 zones at a
slowdown of 10. Completing every fifth snapshot might serve operators better, but all gateways would have to agree on which.
