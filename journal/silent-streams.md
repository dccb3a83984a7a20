# Waiting for a stream that may be dead

## Problem

A utility always has a dead stream. In 0.1.0 one raised the median wait from 108 to 148 ms to 457 to 471 ms, and with the
[later input cutoff](cutoffs.md#three-late-cutoffs) it would cost a second. But not waiting risks an estimate without a frame
that would have been in time.

## Options

Local cluster on a 4-core VM, `benchmarks/main_job.sh --snapshots 15 --dead-streams Almora-F01-meters`, alternating runs. Both designs are
`13333c7`; for the first, a temporary switch made `find_silent_streams` return nothing. It has no other code of its own.

| Design | Median wait from the fourth snapshot, ms | Cost |
|---|---|---|
| Always wait | 1,007; 1,010 | No time is left for a slow election. With a failed worker the solve starts only at 1,100 ms |
| **Silent after three estimates** | 145; 135; 166 | A returning stream can miss its first snapshot |

The loss is one snapshot per outage, of readings that the estimates before it lacked as well. The count of three was not varied. A stream
that sends only every fifth snapshot or less often is always silent when it does; it should send empty frames in between.
Learning each stream's usual delay was not built: it would only shorten three waits per outage, which are hits anyway.

## Who decides

| Choice | Reason |
|---|---|
| The counts are in the manifest, not in a coordinator's memory | A coordinator that hears no gateway would find every stream silent, and publish first. The counts also survive a restart |
| Not in the commit record | It is kept for ever, and a large network has hundreds of dead streams |
| An attempt without a silent stream counts as complete | Otherwise it needs both twins' agreement, and one dead stream plus one dead machine waits until the factor cutoff |
| Gateways announce frames that came too late | A stream that returns 600 ms late would otherwise never be heard, since each snapshot is decided at 150 ms |
| Only frames before the input cutoff end the silence | A stream that is always 1.6 s late would cost a second for nothing |
| Coordinators tell the workers in a factor request | Workers read no manifest. The request also replaced the special message for feeders without sensors |

## Bugs that the simulator found

| Seed | Cause | Fix |
|---|---|---|
| 128322 | At a period of 200 ms, a timely frame always belonged to a snapshot before the newest estimate, so its stream stayed silent | Compare arrival times, not snapshot IDs |
| 501457, 529139 | A model activation renumbers the streams, and erased the record of one that had just returned | Keep two models' arrivals (`1cf669b`) |

A faulty coordinator that hears workers but no gateway can still keep a returned stream silent, as long as it commits first.
The simulator exempts that case.

## Shorter waits for a failed stream

Under field conditions the three waits of a second per outage are the whole p99, and a large network always has a new outage.

| Option | Verdict |
|---|---|
| Silent after one absence | A meter that is always 800 ms late would lose its next frame after each single dropout. Not built |
| A learned timeout from the first snapshot on | A prototype halved the waits, but a healthy stream that is late once loses its frame |
| The cutoff once, then twice its last delay plus 50 ms, then silent | Built first. A review showed that a jittering stream (600, 600, 0 ms, absent, 600 ms) lost a punctual frame, and so did any late stream after a host's restart. I had changed the simulator's check to allow that, which should have warned me |
| The same with a peak delay that starts at the cutoff and decays by 0.5% per frame | Added in `48d91058`, removed in `bd7895f7`. It passes that case and the unchanged checks. In virtual time, a prompt stream that fails after 300 frames caused waits of 950, 470 and 470 ms. But one that returns over twice as late as before still loses a punctual frame, to shorten a wait that is within the deadline |
| **The source declares the failure, with a line in a batch** | Chosen. An empty frame also ends the wait, but hides the failure from `missing_streams`. Inferring it from what a batch omits would be a guess, since sources split their streams freely |

So an undeclared failure still delays three snapshots, and a declared one none.

At first no attempt ran ahead of the cutoff. Such an attempt must be held until the cutoff on every level of the tree, and a
late frame then repeats all downward passes. It would have saved the first snapshot of several runs on a starved machine, which was skipped because one large feeder's shard took over 400 ms.

An attempt now [runs ahead of the cutoff](speculative-attempts.md), so each of the three waits ends about 40 ms after it.

**One wait instead of three cannot be had without a loss.** Take a stream that was prompt and then missed one snapshot. At 100 ms into the next, the inputs are the same whether it is dead or its frame will come at 900 ms.
Committing then loses that frame, and any history only changes how likely the case is. The same holds for the first frame after three absences, which is therefore a stated condition and no longer the known issue K23.
