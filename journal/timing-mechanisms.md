# Which hedges and feedback rules to keep

## Problem

A review counted 12 hedges, 10 feedback rules and 58 named durations, and proposed by reading to delete about half. Some had
caused outages. Each candidate was switched off alone, by a temporary environment variable, in `13333c7` or `d394950`.

## On separate machines

The preset with TLS, on twelve one-core VMs, and on three 4-core VMs in two sites 20 ms apart. Each run has 11 measured snapshots, and then 6 in
which one worker is paused 0 to 150 ms after the snapshot's time. The variants ran in turn, with the estimator of 0.1.0. Median waits in ms;
all snapshots were hits. Two variants lost one of their three runs to the schedule.

| Variant | Twelve | Twelve, paused | Three | Three, paused |
|---|---|---|---|---|
| Everything on | 192, 193 | 199, 197 | 186, 195 | 232, 181 |
| No correction hedge: both twins always | 212, 245, 238 | 204, 236, 224 | 199, 207, 182 | 210, 216, 199 |
| No progress relay | 182, 191, 207 | 193, 188, 216 | 184, 185, 162 | 200, 200, 185 |
| Planned costs only | 191, 210 | 201, 190 | 190, 168 | 216, 192 |

## Decisions

| Mechanism | Without it | Decision |
|---|---|---|
| Correction hedge | 20 to 50 ms slower on one-core machines, and no faster with a paused worker | Kept |
| Progress relay, and two of four priorities | No difference above. In the capacity test, which charges only workers, a failure raises the wait from 87 to 123 ms instead of 108 | Deleted in `ad8e157`, with that test's limit raised from 1.4 to 1.6 times. Restored after review, with the old limit: a fault test that fails is a reason to keep a mechanism |
| Measured costs | No difference on equal machines | Kept for [unequal ones](placement.md#measuring), for which only a unit test is evidence |
| Restart with one task per zone, the tracking of stalled zones, and the injected sleep | Not timed. The twin covers a stalled worker. A zone stalled on both twins now costs its feeder | Deleted (`13333c7`) |
| Moving cutoffs | See [cutoffs.md](cutoffs.md#three-late-cutoffs) | Three of four deleted; one measured shift added |
| Separate resend timer for corrections | Loss is now repaired after 150 ms instead of 400 | Merged with the factor request |
| Three publication delays | With one, an isolated coordinator beats its twin in a unit test. 4,000 simulator seeds did not show it | Kept |
| Early skip | 1 of 4,000 seeds of mode `single` skips a snapshot with frames | Kept for a frameless snapshot that delays a later one; the agreement message is deleted |
| Shedding's special cases | See [overload.md](overload.md#one-rule) | One rule |
| Delivery time as a sign of overload | 20 of 20 estimates late | Deleted in `13333c7`, restored in `68581d0` as an input of the one rule |
| Withheld replies | 13 to 20 of 20 late instead of 5 to 7. Answering 429 instead was not built | Kept |
| The second definition of the idle phase | Not measured | Kept |

So the reading was wrong about most of the large ones: they are idle until a machine is small or saturated.

Named durations in `src/protocol` went from 58 to 44, not to 29. Most of that is `timeouts.h` (`0bf35ae`), where 21 constants
became 7, which removes no mechanism.

`4734603` brings that to 37. It deletes one mechanism, the poll for overdue corrections every 3 ms, and merges six durations with another of the same purpose.
The rest differ in purpose, and giving them one name would only hide that.

## Stalled zones again

Deleting the handling of stalled zones also deleted three fault tests, and one slow zone is the first failure that the design must bear. `a6349fe` restores
the tests with another mechanism.

| Option | Verdict |
|---|---|
| As in 0.1.0, restart a slow pass with one task per zone | Not rebuilt: it doubles the work of an overloaded worker, and zones now share a start point |
| **Sample the zone that each pass is in** | Chosen. One atomic write per zone. Only a pass that stays in one zone for five samples is repeated |

The first version entered the zone again as soon as its stall had ended, in the middle of a snapshot. That stall then outlasted the injected fault, and the
restored test failed. The estimate now comes after the factor cutoff, at 1,100 ms instead of 550, since the stalled pass may still finish.
