# The web console

## Problem

An operator needs 40,000 voltages as one picture every 2 s, and must never take an old or missing value for a current
one. The console has to work offline, and should not depend on a GPU: the test browser has none, and a remote desktop
may have none.

## The map

| Option | Result |
|---|---|
| One SVG element per branch | Not built: 40,000 elements would be restyled for every snapshot |
| WebGL (deck.gl) | Not built: without a GPU it depends on a software rasterizer. It is the option to try for larger networks |
| 2D canvas, redrawn on every zoom event | Frame interval p50 67 ms in all three runs; p99 251 to 300 ms; maximum 367 to 417 ms |
| **2D canvas, transformed by CSS during a gesture and redrawn 80 ms after it** | p50 17 ms in all three; p99 17 to 34 ms; maximum 167 to 250 ms |

The two canvas variants differ in one statement of `Viewport.handleZoom`. They were timed alternately, 200 frames a run,
with the zoom script of `benchmarks/console_rendering.py`, at a load average of 64 on 32 cores. The chosen one has two
costs: the image is blurred or cropped until the gesture pauses, and each new snapshot is still decoded and drawn on the
main thread, which is the probable cause of the maxima. A worker with an `OffscreenCanvas` was not tried.

Without coordinates, the map is D3's tidy tree of the breadth-first supply forest. It is deterministic, so every operator
sees the same picture. A force layout was not tried. A closed tie was a shortcut in that forest
([bugs/console-tree-with-closed-tie.md](bugs/console-tree-with-closed-tie.md)).

## What the screenshots showed

Each of these was found by looking at a screenshot, the last one after a test had failed.

| First version | Change |
|---|---|
| The selected bus's card lay on the map, and covered exactly the feeder with the lowest voltage | The card is beside the charts |
| 594 buses were outside 0.95 to 1.05 pu, and the map looked normal: a 400 V grid is about one pixel | Those buses have dots at every zoom level |
| The symbol for de-energized was "0", next to the count "101" | It is "D" |
| Names were drawn over the condition symbols | Symbols are drawn after the names |
| A badge that appeared on a tab moved the other tabs; an acknowledged alarm moved to the end, which put the next alarm's button under the pointer | Neither moves |
| A wrong switch state produced 14 rejected readings of good sensors, which pushed the one bad sensor off the list | Readings in suspect zones are marked and ranked last |

## The token

A token in the query would reach proxies' logs, so it is sent only as a header. For the same reason the sign-in link uses a
fragment, and is printed only to a terminal. [console-freshness.md](console-freshness.md) has the modes and the failover.

## Rows that move under the pointer

Alarms are listed newest first, so a new one put its button where the operator was about to click. A cleared alarm, a row
that gained the label "Suspect", and the banner moved the buttons too.

| Option | Assessment |
|---|---|
| Oldest first | Not built. A cleared alarm still moves the rows below it, and new alarms would be out of view |
| A confirmation dialog | Not built. It doubles the clicks, and the demo starts with 37 alarms |
| Ignore clicks for a second after a change | Not built. Under a steady flow of alarms, none could be acknowledged |
| **Freeze the order while the pointer is in the panel** | Values still change. Rows have a fixed height, and banners and errors lie over other content |

The cost is that a pointer left in the panel keeps new rows back. A button above the list and the tab's badge count them.
The first version of the fixed rows cut the feeder's name to "Belvara F…", which only a screenshot showed. The name has its own line now.

The bad-sensor list was sorted by residual, which changes with every snapshot's noise. An order by name would be stable, but
would hide the worst sensors behind "Show more". Rows now keep their order of appearance, so lasting faults collect at the top.

## Paused panels and inferred buses

Switching and the excluded sensors follow a paused snapshot, since its topology version determines them. Alarms do not:
only their present values are stored, and a pause must not hide a new one. That tab and the banner say so.

Inferred buses get no hatched area. They have usable values, and one missing meter per feeder would cover the whole map.
Their lines are dotted instead.

## Excluding a sensor

| Option | Assessment |
|---|---|
| Drop the readings at the gateway | Not built. Two gateways could disagree within one snapshot, and the estimate would no longer be a function of the topology version and the frames |
| A flag on the plan's sensor | Not built. It would keep the readings, so that an operator could see the sensor recover, but every consumer of readings would have to check it |
| **Omit the sensor from the zone plan** | No change to the protocol, the estimator or the audit: routing and stored inputs already follow the plan |

Two places assumed that no sensor is ever absent or changed. The offline writer expected an output for every element, and
would have dereferenced a null pointer. The replayer undoes earlier changes when it starts, and would have sent an empty
change for the sensor, which the cluster refuses: the demo would not have restarted after an exclusion. Both were found by
reading the users of the changed types, and both have tests.

## Wrong guesses in the tests

- Pausing both workers of a feeder does not always produce a stale zone. In one run with two of three workers paused, all
  9 snapshots were hits, because failure detection takes 2 s, which is one period. The test pauses them 200 ms before a
  snapshot.
- An unreported *closed* tie did not make its zone suspect. With an injection sensor at both ends, the tie's flow equals
  two injection errors, and the estimator rejected those two sensors. The test uses an unreported open tie, which the
  estimator names.
- A test of "within two periods" in real time would depend on the machine's load. It uses Playwright's simulated clock,
  installed before the page loads; advancing it on a running page left no way for the reconnection timer to fire.

## Rendering at release 0.3.0

`benchmarks/console_rendering.py` against the 40,000-bus demo, in Chromium 156 at 1920 by 1080 without a GPU. Three runs on a 32-core AMD EPYC at a load average of 90.

| Measurement | Median | p99 | Maximum |
|---|---|---|---|
| Frame interval while zooming, of 600 | 17 ms | 33 to 51 ms | 150 to 267 ms |
| Redraw of the whole map, of 20 | 67 to 84 ms | | 114 to 372 ms |

The first estimate appeared 3.6 to 4.2 s after signing in.

## Faults that hindered an operator

| Fault | Change | What did not suffice |
|---|---|---|
| A substation's name found none of its buses | Four of ten results are kept for buses, and the rest is counted | Shorter names rank first, and its feeders and transformers have the shortest |
| The row of a changed or searched element was behind "Show more" | A table appends that one row, marks it, and scrolls to it once | Expanding the table to that row could render thousands. Scrolling on every render would move buttons under the pointer |
| A time without a snapshot gave the API's message, with raw IDs | The console reads the stored range, and names both ends as times | A field without a date fires no change event, so it is checked on Enter and on blur |
| The demo's switching was logged as `admin` | A new demo cluster has the token `simulator` | An existing one keeps the old author |

Left as they are: the dialog names an end by `from_status`, which is also the point map's term; a substation's profile starts at its busbar;
acknowledging by keyboard loses the focus; a percent-encoded token in the link is refused; and signing out after a failover reloads the failed gateway's address.
