# Why this is a cluster

## The problem

One core can do the job. `gridse estimate --threads 1` took 373 to 530 ms per snapshot of the 40,000-bus preset, with the
first, untuned estimator on a busy machine. That is well inside the 1.5 s deadline, so throughput at Cuvara's size does
not justify a distributed system. The promises do: an acknowledged estimate must survive the loss of a machine, and
the picture must stay on time while machines crash, pause or are cut off. The second reason is growth to 4 million buses,
where the same core would need about 40 s per snapshot.

## Options

| Option | One machine fails | 100 times the size | Built |
|---|---|---|---|
| One process | No estimates until it restarts; a lost disk loses history | No | As `gridse estimate` |
| Primary and standby with a lease | Blind until the lease expires. In the measurements made before the design, etcd's shortest lease expired after 1.1 to 1.4 s, which is the whole deadline | No | No |
| Two or three whole estimators racing to one commit | Invisible | No: each needs every frame and all the CPU | No |
| Feeders spread over workers, every stage twice | Invisible | Yes | Yes |

The third option is the honest competitor. At 40,000 buses it would be simpler and faster than what we built: no slices,
no factors on the wire, no placement. It still needs the replicated stores, the consensus log and the fence between
topology and commits, which are most of the hard parts. It cannot run on one-core machines at the target size, and the
requirements ask for zones computed in parallel. We chose the fourth, and arranged it so that the third is nearly a special
case: with two workers, each runs every feeder.

## What it costs

CPU time per snapshot of the preset on the first working cluster (one 32-core host, shared with compilers), with a switch
in every snapshot:

| Role | Processes | CPU each | Total |
|---|---|---|---|
| worker | 4 | 220 ms | 880 ms |
| store | 3 | 96 ms | 290 ms |
| gateway | 2 | 112 ms | 220 ms |
| coordinator | 2 | 55 ms | 110 ms |

That is 1.5 s without etcd, about four times the single process, which neither parses HTTP nor stores anything. The
workers' share is little more than two single passes, so distribution itself is cheap and the twins are the price.

## What it buys

- The first demo run published 300 of 300 snapshots complete, through 59 topology changes, with a wait of 304 ms at the
  median and 673 ms at most. The host's load average went from 16 to 95 during the run; the first 16 waits were 113 to 188 ms.
- With each of the four workers paused for 3 s in turn, 12 of 12 snapshots were hits. After SIGKILL of every process, all
  12 read back byte for byte from both gateways.
- In simulation (1 ms per message, task and fsync; a switch in flight in every snapshot), one of three machines was
  killed, paused, partitioned, or partitioned in either direction only, at 300 random times. None of the 3,300 snapshots was
  missed. The wait was 34 ms at the median and 63 ms at most.
