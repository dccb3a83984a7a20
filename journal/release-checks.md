# The checks of release 0.4.0

The tests check what their authors thought of. Before the release, we looked for what they miss: old bug reports, old data, old programs, installed packages, files as people save them, and fresh seeds.
**Only the seeds found faults of the cluster**, seven in all, at about one in 2,000 seeds at first. The 1,000 seeds of each CI run had shown none of them.

## Fresh seeds

| Commit | Mode | Seeds | With a violation |
|---|---|---|---|
| `f6a69a79` | Cluster | 10,000 from 72,000,000 | 5: [an outage after a clock step](bugs/commit-head-alone-confirms-time.md), three [early skips](bugs/step-back-ends-on-a-fast-clock.md), and [good readings frozen](bugs/activation-repeats-a-frame-as-frozen.md) |
| `77070a50` | Cluster | 20,000 from 73,000,000 | 1: [an early skip during a drain](bugs/drain-lowers-a-probes-quorum.md) |
| `02f4ac7e` | Cluster | 40,000 from 76,000,000 | 3 of timing; see below |
| `77070a50` | `--areas` | 4,000 from 75,000,000 | 1 of timing |
| `f6a69a79` | `--telemetry` | 10,000 from 71,000,000 | 1: [a revived held value](bugs/merge-revives-value-before-backlog.md) |
| `77070a50` | `--telemetry` | 30,000 from 74,000,000 | 1: [another](bugs/merge-after-last-will-revives-value.md) |
| `02f4ac7e` | `--telemetry` | 60,000 from 77,000,000 | 4: [a lost switch report](bugs/overflow-at-the-end-of-a-stall.md), and three outside the conditions |
| `abe2d272` | `--telemetry` | 60,000 from 78,000,000 | 4; see below |
| `e27173e8` | Cluster | 9,000 from 80,000,000 | 0 |
| `4387424b` | Cluster | 8,000 from 82,000,000 | 0 |
| `4387424b` | `--telemetry` | 10,000 from 81,000,000 | 1; see below |

Each linked bug is fixed, and no property of the simulator was changed. These violations remain:

| Seeds | What happens | Why it stays |
|---|---|---|
| 76017354, 76034779 | After a switching storm, an estimate takes 1,019 ms against a limit of 1,016, or 877 against 750 | Both are within the deadline, like K21 |
| 76032371 | A new cluster's first timed attempt is interrupted, which halves the input cutoff. Speculative attempts are not timed, so it stays there for four snapshots, and two frames of over 800 ms are missing | The estimates name the stream. It ends once an attempt is not speculative, at the latest when the stream counts as silent |
| 75001454 with `--areas` | The first snapshot of a new model is skipped while two machines are cut off and slow | It passes since the cutoffs follow a slow tree, but we did not confirm that as the cause |
| 77004349, 78010059, 78055609 | One gateway loses a value unnoticed, one of them is paused, and a merge revives the previous value | A paused gateway sends no probes, so nothing dates its backlog. Only sequence numbers of the source could order the two. It is a condition of the promises |
| 77030925 | A paused gateway loses a switch report unnoticed, and logs the state before it | The same |
| 77033316 | A gateway whose time is 231 ms behind drops a value as early, and holds the previous one | The promises require 50 ms |
| 78052439 | A connection stalls from its start, and the broker's queue overflows in the last 20 ms. A value that is reported on change stays outdated until its next change | An overflow of under 50 ms is a condition. Counting the backlog before the first round trip would find it, but a slow handshake would then make every large set of retained messages a gap |
| 81006219 | After such a stall, the status shows an outdated tap as known | Probably the same cause, until the next probe reveals the gap within 50 ms. Not confirmed |
| 78039957 | An operator's entry during a stall, a pause, a kill and an outage of etcd is not shown as an override at once | Not diagnosed. The log has the entry; probably the only gateway has not read it yet |

In the first three of the six rows of telemetry seeds, the simulator breaks the conditions on purpose, and still demands more than the promises do. So about 1 in 16,000 telemetry seeds has a violation.
Seeds 81006219 and 78039957 also fail on `44988500`, and are K130.
After `4387424b`, `src/` changed only in the learning of tolerances with held readings, and no batch ran on that.

## The reproductions of 0.2.0's bugs

All 177 scripts ran on `f6a69a79`, and 169 pass unchanged.

| Script | Result |
|---|---|
| An unsolicited phasor stream, a breaker whose clock is set back, and a bridge that repeats a retained value | They relied on a guess. They pass with the same assertions once the source declares `configuration`, `time = "arrival"` or `time = "device"`. The first two passed in 0.3.0, and are upgrade steps |
| A corrected tap | It read `ratio_error`, and passes once it also reads `tap_offset` |
| An unreported opening under sparse metering | Fails for 3 of 60 lines, against 26 in 0.3.0. Each cuts off one or two loads whose meters have a sigma of 30%, and read up to 3 σ above zero: a listed [limit](../docs/hypotheses.md#limits) |
| A double-point breaker declared as single-point; a store that misses writes while another stops and a third loses its disk | Fail as in 0.3.0. Both are outside the [conditions](../docs/promises.md#conditions) |
| Reading restored estimates while stores are added | 1 of 20 reads got 503 at a period of 120 ms under a load average of 70. It passed when repeated to tell load from a bug, and is counted as failed here |

The 31 cases from other projects' bug reports pass.

## Old data and old programs

0.3.0 wrote a cluster of 2,000 buses in two areas, from MQTT and C37.118: 170 estimates, switching, an operator's entry, an activation and its rollback, a calibration with findings, 17 alarms and a backup.
We upgraded it to `4387424b` by the changelog's steps, restored the backup into a new cluster, and repeated 1,682 reads on both. Every estimate, history, network and calibration had the same bytes.
The alarms and their settings have new members, and the logs' ends move. The zones of the last topology version differ: no estimate had used it, so the new planner drew them. The cluster then published, calibrated and continued the old backup.

We also ran 219 of 0.3.0's system tests, with its Python client, against the new executable. The client, the HTTP API, the commands and the configuration files pass. Of the 16 failures, 6 start a gateway with an invalid telemetry file,
3 expect the earlier error bars or values to 1e-6, 2 list all metrics, 2 are expected failures that now pass, and 1 each refuses a damaged string, reads `last_error`, or expects `dnp3` to be unknown.
A comparison of every option, of the OpenAPI files and of the documented names found only new enum values and one removed counter.

That showed steps that the changelog lacked: `last_error`, that counter, the reason `unbalance`, audits, the aggregates' disk space, and the checker's record format.

## Packages

A new clone of `2cd7adbf` ran the demo, and built the Debian package. Installed with apt, and with the Python packages from wheels and from a Git URL, it ran the demo, both tutorials, the checker, `gridse-import` and `gridse-report` outside the checkout.
The Git installation had pandas 3.1, and the other 2.3. Debian 12's pip refuses `NAME @ git+file:///PATH`, and needs `git+file://localhost/PATH`.

The checker's documented example failed once, on the error bars after a late load transfer; its limit was wrong, and the record passes now. The first build printed three false warnings of GCC 12, which two other spellings avoid.

## Files as people save them

We saved a point map, a telemetry file, a meter file, a network, its readings and a report's limits in 270 other forms. None was misread. We fixed [three kinds of dates and decomposed accents](bugs/meter-file-dates-and-accents.md),
and the error for a quoted number in a limits file. The other refusals name their row or line and the cause. TOML and JSON that break their specifications stay errors.

## An attempt to break the alarm log

Five clusters of 100 to 600 feeders in 1 to 12 areas raised and cleared over 42,000 alarms, under 281 kills and pauses of gateways, stores and consensus nodes. Clients acknowledged the alarms that were next to be evicted, read the log in pages, and took backups.
No listed alarm or confirmed acknowledgement was absent, changed or repeated, also after a restore. Ranges and pages equalled a filter of the whole log. One run of 8 minutes expired blocks under 29 backups; there, only the alarms that remained were compared.

## Sites

The scenarios of [sites.md](sites.md) ran again at `be3fa6a2`, with 40,000 buses and a round trip of 40 ms. All machines shared four cores of a busy host. No acknowledged estimate was lost.

| Scenario | Servers per centre | Median wait without a fault, ms | Longest, ms | Snapshots lost |
|---|---|---|---|---|
| Each centre cut off | 2; 3 | 543; 599 | 1,187; 1,208 | 0 of 43; 0 of 43 |
| Each centre destroyed | 2; 3 | 506; 729 | 1,000; 869 | 0 of 57; 0 of 53 |
| etcd's leader fails 20 times | 2, beside a test suite on the same cores; 3 | 467; 516 | 1,526; 1,362 | **3 of 132**; 0 of 119 |
| The same without that suite, at `e27173e8` | 2 | 602 | 915 | 0 of 121 |
| Each machine slow, then losing packets | 2 | 980 | 1,353 | 0 of 167 |
| The same, at `4387424b` | 3 | 451 | 1,163 | 0 of 232 |
| Each pair of five servers | | 405 | 1,051 | 0 of 149 |

A first run of the slow machines with three servers per centre is invalid: it shared its four cores with a batch of the simulator, and lost all 50 snapshots before any fault.
