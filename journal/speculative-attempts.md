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

An adopted attempt is not timed for the cutoffs' adjustment, because its duration says nothing about one that cannot run ahead.
