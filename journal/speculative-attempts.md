# Attempts that run ahead of a cutoff

## Problem

A snapshot that lacks a stream or a zone waited until the input or the factor cutoff, and only then started its passes, the solve, all downward passes, two rounds of writes and the commit.
That had to fit into 450 or 300 ms. At 400,000 buses it took 340 to 390 ms, so a small delay [skipped the snapshot](bugs/skip-after-a-cutoff.md), although the cluster had been idle for 700 ms before.

## Options

| Option | Verdict |
|---|---|
| Earlier cutoffs | They already follow the last three attempts, but only after a loss, and cost late frames |
| An ordinary attempt with a flag that holds its publication | Not built. Every rule that orders the attempts of twins would need a case for the flag, and a superseded attempt could overtake the complete one |
| **A speculative attempt outside the list of attempts, adopted by its digest** | Chosen. The rules are unchanged, and see an attempt that takes no time |

A learned timeout had [lost punctual frames](silent-streams.md) as a rule for publishing. As a rule for speculating it is harmless: a wrong guess costs one downward pass and one set of shards,
and raises the stream's peak delay, so that it is not repeated. Meters that are always 900 ms late cause one such attempt after a host's start.

## What the first versions got wrong

| Mistake | How it showed | Fix |
|---|---|---|
| The attempt's duration had been a grace period for frames that reach a gateway at the cutoff | The test of a frame at 957 ms lost it | The registries are asked 25 ms after the cutoff |
| Speculative corrections were hedged after 25 ms | A needless hedge doubled the delay of the real one, and an incomplete estimate won at 1,200 ms | The hedge starts at the confirmation |
| Areas wrote their manifests after the confirmation | I blamed that for a wait of 203 ms after the cutoff. It was 4 ms; the test had also timed a cold gateway's read | Only the lists of streams wait |

In virtual time, with 12 areas and tasks of 65 ms, the commit comes 41 ms after the input cutoff. The work before it takes 470 ms, which did not fit after the cutoff.

An adopted attempt is not timed for the cutoffs' adjustment, because its duration says nothing about one that cannot run ahead. That [cost a slow tree a snapshot](skips-at-scale.md#the-first-two-snapshots-were-skipped), and has changed.

## Result

On an idle VM with 32 vCPUs, the snapshots that wait for a failed stream reach the reader after these times, in ms. The input cutoff is at 950.

| Buses | Before, the longest of each of three runs | After, every such snapshot of six runs |
|---|---|---|
| 40,000 | 1,029 to 1,041 | 988 to 994 |
| 400,000, in five runs | 1,292 to 1,336, and one skip | 1,026 to 1,083; once 1,137 in a first snapshot |

With meters 900 ms late and 10% dropouts, and with 800 ms of jitter and 5%, all 44 snapshots of 8,000 buses were hits.

## At 4 million buses

On 449 one-core machines every snapshot lacks some stream, and the cutoffs had moved to their earliest. Areas then requested each factor without its absent frame again in every resend interval, 240 MB per snapshot.
A factor that has every known frame is no longer requested.

That cluster also shed half of its feeders with cores that were 7% busy, because the time in the tree counted as work. My first fix required a busy area, or a worker that was busy for 350 ms.
The slowest of 242 workers took 450 to 570 ms, and an area counts gaps of up to 150 ms as busy, so it still shed. Now one worker, or the frames of one area, must take 700 ms.

## What it does not cover

A stream that is usually almost as late as the cutoff leaves no time to run ahead. In a review on a loaded machine, with jitter up to 900 ms and 3% absent frames, 2 of 35 estimates had stale zones:
a large group's pass started at the input cutoff and took 160 to 200 ms of the 150 before the factor cutoff. The cutoffs adapt to the attempts' durations, but not to those of the passes.
With jitter up to 750 ms or 2% absent streams, and failing hosts, all 70 were hits. The simulator had no violation in 2,000 seeds of mode `single`, nor in 300 with areas.
