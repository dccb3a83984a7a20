# Tests, checkers and promises that changed since 0.2.0

A second reader, who wrote none of the changes, read the differences from 22e56d9 to 0.3.0 in progress (e070f19, and the point map's tests after it)
in `tests/`, `tools/gridse_check/`, `benchmarks/` and `docs/promises.md`. Changes that are not listed add checks, move code or follow a signature.

| Change | Verdict |
|---|---|
| The reference takes a listed lower limit of a bus's sigma | **Weaker.** The widening is [deliberate](bug-lone-meter-behind-sag.md), but nothing checks its size or its buses. One contradicted reading permits it in a feeder, and one in a substation permits it everywhere. Too small a sigma still fails. The check had no test; it has one now |
| Promises: corruption beneath the file system shows only after a read or the scrub | **Weaker wording.** A healthy status no longer claims that the disks are intact. The [product detects more](bug-healthy-before-scrub.md) than before. The README lists it, with an expected failure |
| Promises: promise 7 and `continue-without` depend on clocks, and clocks that were ahead stop publication | **Weaker wording.** 0.2.0 said that only promise 8 did. The README lists both, each with an expected failure |
| Promises: a long election can cost a snapshot | **Weaker wording**, of a limit that 0.2.0 gave only in `performance.md`. The README lists it, with an expected failure |
| Promises: no audit of an estimate of 0.2.0 | [Justified](bug-audit-of-another-release.md): the condition was always the same release |
| `EveryElementIsReportedOnce…` let any node and link be unknown | Was wider than [its cause](bug-undetermined-link-flow.md). Now exactly the undetermined nodes are, and only their buses' links may be |
| The torn log was read without `MemberDisk` | [Justified](bug-zeroed-log-block.md), but no test had a torn log there. `TornEndThatWasNeverAppliedIsReadable` now does |
| The simulator excused a refused stream until the activation's acknowledgement | [Stricter](bug-loosened-simulator.md) in the first snapshot, but wider in later ones. Now both rules apply |
| The simulator's waits, invalid frames, calibration, etcd limits and consensus faults | Stricter |
| `--skip-contradicted` in the fault tests | As strict: it was unconditional, and these estimates are [now audited](bug-checker-skips-suspect-estimates.md) |
| Median sigma, weights of shunts, `random_networks.py`, the bad joint, scopes | Stricter |
| The reference's priors, frozen meters, bypassed branches and corrected taps | Justified by changes of the model: [section level](bug-silent-meters-outvote-flow.md), [large sigma](bug-large-sigma.md), [frozen](bug-frozen-meters-outvote-flow.md), [bypassed](bug-sensor-on-bypassed-branch.md), [tap](bug-corrected-tap-keeps-ratio-error.md). No limit grew |
| 404 for an unknown feeder or area; `absent` for a removed bus | Justified: [filters](bug-unknown-filter-gets-200.md), [history](bug-history-of-removed-bus.md) |
| `UncertainValueDoesNotClear` starts from an inferred value | [Justified](bug-lost-readings-clear-alarm.md); a new test has the old start |
| `OneLateGatewayCountsOnlyIfThereIsNoOther` is deleted with its function | [As strict](bug-overloaded-gateways.md): `BacklogOfOneGatewayCostsNothing` and `SlowGatewayWhoseTwinIsDownStartsShedding` have its cases |
| The collector's times: -100 to 100, and 4300 to 4350 | Justified: [nearest sample](bug-earlier-sample-wins.md), [rank after an outage](bug-restarted-gateway-wins.md) |
| A second CFG-2 before the fallback; an invalid time or row does not throw | Justified: [CFG-3](bug-cfg3-replaced.md), [invalid rows](bug-one-error-stops-all-telemetry.md). The tests now check that the time or row is not used |
| The calibration index selects the newest proposals | [Justified](bug-calibration-selected-by-feeder.md) |
| The console waits for a version instead of a reload | [Justified](bug-console-activation-reload.md) |
| The backup tests' corrupt blob, and `MissingBlobError` after a failed run | As strict; [justified](bug-lost-blob-stops-backups.md) |

## New tests

Every test that a bug's entry names exists, apart from two outdated names that were corrected or reported. No new test lacks an assertion.

| Test | Finding |
|---|---|
| `test_entry_that_the_device_confirmed…` | Slept 0.5 s before a report that had to be the newer one. It now waits for the logged confirmation |
| `test_every_route_at_its_quota` | Its 120 preparatory changes now survive an election. The two writes under load still fail on one 503, which is its subject |
| `test_telemetry_connections.py` | A dry run listens for 1.5 or 3 s, so a longer stall of the machine fails it |
| The expected failures in `test_telemetry_changes.py` | A timeout also counted as the expected failure. It no longer does |
