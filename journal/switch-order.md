# One rule that orders switch reports

## Problem

Each gateway reconstructed what a device had last said. `Collector` ordered the reports once, with settling and postponement, and `SwitchReconciler` a second time,
with five report kinds and an "obsolete" marker that it encoded in `request_id` strings and parsed back out of the topology log. `RetainedAudit` polled the broker for losses.
Thirteen known issues remained, and each fix had added a rule whose opposite case became the next issue.

## Design

| Part | Job |
|---|---|
| `protocol/switch_table` | The rule, `is_report_accepted`, and its state per switch: value, override, and three times. It follows from the log, and is stored in checkpoints and activations |
| `coordinator/report_queue` | Applies the rule to the table of the head that the append compares |
| `ingest/switch_tracker` | Keeps each point's current run of equal reports, and the newest earlier one. It forwards a report for as long as its copy of the table would accept it |

Forwarding is level-triggered and has no reply, no request ID and no timeout. A duplicate or a late copy is refused by the same rule that orders everything else.

## Options for the time of a report without one

These were decided by reasoning about counterexamples; only the last was built.

| Option | Counterexample |
|---|---|
| The arrival | Gateway A reads open and closed at 100 and 101 ms, B at 103 and 104. B's "open" is later than A's "closed", so every fast reclosing is logged twice |
| The interval from the last acknowledged probe to the arrival, which must start after the logged one | Two operations within 50 ms overlap, and the second is never logged |
| The same, but a report that is still the last one moves forward with its source's progress | A gateway that has lost a message unnoticed says "still open" for ever, the other "still closed", and they log in a loop |
| **`min(known_until - 50 ms, arrival)` must exceed the logged arrival** | Chosen. `known_until` starts at the last acknowledged probe, so an isolated report is logged at once. It grows with the progress, so an overlapping one is logged 0.1 s later. The arrival bounds it, so there is no loop |

Equal device times use the same comparison, because a recloser operates twice within a second.

## Decisions

- **Unknown is not logged.** It is the present condition "no gateway's last report agrees with the log, or one contradicts it". A logged marker would turn each stale report
  of a paused gateway into an unknown state that an event-only device does not clear for months.
- **The gateway keeps one high-water mark.** The log has only changes. After "closed at 0" (logged) and "closed at 50" (a repetition), a replayed "open at 10" is later than the log.
  Logging repetitions would add a version per message, so the gateway withholds that report and shows the state as unknown.
- **Agreement is a state, not an event.** An operator often enters what the device has already reported. If only a later message could end the override, the device's next operation
  would be refused. So an override ends once a source is known to have had that value 50 ms after the entry was recorded. The device's clock plays no part.
- **An entry or a release discards the earlier times,** and reports from before it are refused. Otherwise the gateway that remembers the times before a clock was set back
  would log its old state again.
- **A retained state without a time replaces the model file's state.** Never applying it would leave every switch of a new installation unknown until it next operates.
- **`time` is optional.** Making it required would have stopped every existing MQTT source at the upgrade. A message that has a time or none is not ambiguous, and the rule compares both kinds.
  The cost is that a bridge's repetition counts as new unless the source declares `"device"`.
- **Older logs.** A record without `switching` counts as a report at its effective time, which is what an entry meant in 0.3.0. No `request_id` is parsed, so that release's markers
  for obsolete early reports are lost. An older checkpoint has no times, so all switches start from its record's time.
  `Switching.version` exists because a coordinator of 0.3.0 copies unknown fields to the next record.

## What cannot be decided

| Inputs | One physical state | The other | Output |
|---|---|---|---|
| A report with an older time | A replay | A clock was set back | Unknown |
| A retained state without a time that differs from the log | It changed during the gap | The broker restored an old disk | Unknown |
| A retained state whose time is after an entry | The device operated after it | Its clock was fast | The override stands |
| No message | Nothing happened | The broker dropped it between two probes | A condition; `state_timeout_s` bounds it |
| A value without a time | New | Repeated by a bridge | A condition; `time = "device"` refuses it |
| A retained heartbeat after a gap of all gateways | Nothing happened | It overwrote a last will | A condition: `held` is the last value received |

## What was given up

- A retained state that the broker drops between two probes was found by the audit within a second. It now stays unnoticed until the next report, gap or timeout.
- After a clock is set back, 0.3.0 followed the device after three periods. It now takes an operator, or `time = "arrival"`.
- A retained state without a time that changed during a gap of all gateways was applied and flagged. It is now only flagged.
- After a gap of all gateways, an old retained invalid sample ends the hold of a newer unretained value, even if it was received before.

## What the simulation found

`simulate --telemetry` takes about 120 ms of CPU time per seed. Each fix has a unit test.

| Seeds | Fault | Fix |
|---|---|---|
| 6 of 3,000 | A stall at the start of a connection was taken for the link's latency, so a value that had waited 0.5 s was labelled measured. `LinkMonitor` was unchanged since 0.3.0 | The latency counts only after a second round trip |
| 3 of 3,000 | A report that only agreed with an entry was `too_late_for` the snapshots before an announced change | It is not a switching |
| 1 of 3,000 | A merge copied a paused gateway's whole register, whose older record then applied to the open snapshot | Only later records are appended |
| 2 of 4,300 | A gateway that had lost a value unnoticed knew its older one "for longer", and won the merge | **Open** (seed 3621). "If both are known past the other's arrival, the later arrival wins" ended valid holds in the replicator's tests, did not fix that seed, and was reverted |
| 1 of 4,300 | **A report was logged in a loop, 7,700 times.** The gateway's clock had stepped back, so `sent_after_ms` exceeded the arrival, and the logged report did not refuse itself | The bound is the minimum of both |
| 1 of 4,300 | After a release, a restored retained state was applied at any later restart | Only one that was fetched before the release is |

The argument above that there is no loop covered changed values only. The checker had no property for a loop either: the seed failed because the restarted gateway could not read the log in time.
It now has one. The first 29 violations in 200 seeds were the checker's own error: its network was a chain, so some switchings were in another island.

`planted-telemetry-bugs.patch` has 21 bugs, selected by `PLANTED_BUG`. The first checker missed five, so it gained a rolling restart, and the order property for lossy seeds.
That version had about 0.2% of violations without a planted bug, so a single one proves little.

| Planted bug | Violating seeds |
|---|---|
| `hold-one-period-longer`, `override-yields`, `release-ignored` | 83, 74, 65 of 100 |
| `checkpoint-forgets-override`, `no-order`, `old-last-will-ignored` | 39, 32, 29 of 100 |
| `delay-ignored`, `arrival-unconfirmed` | 16, 10 of 100 |
| `append-has-one-switch-twice`, `no-expiry`, `start-at-newest-checkpoint` | 4, 4, 3 of 100 |
| `agreement-before-entry`, `early-report-blocks`, `known-in-stall` | 2 of 100 each |
| `heartbeat-after-gap`, `known-after-gap` | 1 of 100 each |
| `no-merge`, `merge-by-arrival`, `undated-applied`, `checkpoint-forgets-order` | 0 of 100, then 200, 52, 35, 7 of 200 |
| `no-resend` | **Not caught** in 200. Either gateway's first batch to either coordinator suffices, and any logged change of the element resends it |

## Replaced tests

| Test | Reason | Replacement |
|---|---|---|
| `switch_reconciler_test`, `early_report_test`, `retained_audit_test`; the settling, `PhasorBreakerTest` and `FetchedStateTest` cases of the collector's tests | They test the deleted mechanisms | `switch_tracker_test`, `switch_report_test`, the simulation |
| `FetchedStateTest.DoesNotRefute*`, `test_retained_early_report_does_not_override_an_unretained_one_after_a_restart` | The device retains only some states | None: a condition |
| The other tests of `test_telemetry_order.py`, and `test_restarted_gateway_reports_a_state_that_is_older_than_the_topology` | They expect an entry to yield, or an older or undated report to be applied | Four tests that expect an override or an unknown state, two of them former expected failures |
| `test_simulated_grid_follows_an_operators_switching[True]` | It allowed 1 or 3 changes, because a report under way could revert the entry | Exactly 2, both with the entered position: the entry, and the report that ends the override |
| `test_state_that_is_dropped_between_two_probes_is_fetched_again`, `test_dropped_state_is_fetched_after_a_stall_of_a_fast_link`, `LostReclosingWithoutATimeIsAGap` | The audit is gone | `test_state_whose_successor_is_dropped_between_two_probes_expires`. **It is weaker:** it needs `state_timeout_s` |
| `ConditionalChangeBecomesItsRequiredVersionOrIsRefused` | `required_version` is gone | None |
| `KnownHoldLimitTest`, four expected failures | Two pass now. The others are conditions | `ValueDirectlyAfterALastWillWithoutATimeIsHeld`, `FetchedValueFromBeforeAnUnloggedReclosingIsNotHeld` |
| Tests of copied switchings, `UndatedState*EndsHoldsUpToTheRecordedTime` | The log has those times now | `ReportThatConfirmsAnEntryEndsHoldsUpToItsOwnTime`, and two that restart the collector |
| `RetainedStateDoesNotMergeItsChangeWithLaterOnes` | Its retained report was later than the value, which now ends a fetched hold | The report has the time of the logged closing |
| `InvalidSampleThatWasReceivedBeforeDoesNotEndAHold`, three expected failures of `HoldScenarioTest`, the empty heartbeat | An old invalid sample equals a last will of the outage | They expect the value to be absent, or are removed. `EveryRunningGatewayHoldsExactlyTheLastValues` **allows that one absence** |
| `ValueWithTheTimeOfItsLastChangeReturnsAfterAWithdrawal` | One step expected a value directly after a last will to be dropped | That step is removed |
| `RestartedGatewayKnowsThatAKeyIsNoQuality` | That guess is gone | None |
| `test_retained_value_that_a_bridge_repeats_is_not_used`, an expected failure | Undecidable without a declaration | It declares `time = "device"`, and passes |
| Ten real-time tests of stalls, last wills and backlogs | The simulation and unit tests cover them. Eight were run on this code first, and passed | |

On real processes, a log of 0.3.0 with a report and an entry, with and without a checkpoint, kept its records and its meaning after the upgrade.

## What remains

- A switch whose state has never differed from the model's file has no logged time, so a restarted gateway applies a restored retained state without a time. A gateway that was running flags it.
- Only the status knows of unknown states. An estimate does not say that it rests on one.

## The last violations

8 of seeds 0 to 9,999 failed at be16c547. With the following changes, none of 0 to 19,999 does at 7b5fb6d6. Each of the next two runs of 10,000 had one violation, 28977 and 39186.

| Seeds | Cause | Fix |
|---|---|---|
| 3621, 4302, 4377, 5529, 6713, 9295 | A gateway that had lost the successor unnoticed won the merge | [The send time](held-registers.md#a-message-that-is-lost-unnoticed) |
| 8547 | The collector dropped an early sample even if it was invalid | It ends the hold |
| 3268 | A fast clock's report was logged up to a period before its time, so the device's next one was older. Unknown is the designed output | The fault lasts until that time has passed, and the run waits for it. The checker is unchanged |
| 28977 | A device repeats its state and switches in one millisecond, and the repetition is replayed. That equals a recloser | The checker exempted replays after equal times of two operations. It now counts a repetition too |
| 39186 | **A product bug without any loss.** An unordered fetch left a withdrawal without a time. The merge with a paused gateway then appended that one's older record, which applied to the open snapshot | The withdrawal keeps the time of the record that it replaces |

**Seed 46262** was the only violation of 40,000 to 49,999 at c3f42e43. From its trace: a gateway resumes after a pause of 3.4 s, and compares the last report with its copy of the log before its next poll. That copy lacks an
operator's entry, and happens to have the reported value, so the gateway shows the state as known. The other lists the override, but `combine_telemetry_reports` prefers the report with fewer missing points,
and added only the others' unknown switches. It now adds their overridden ones with a reported value too. No estimate was affected.

Each seed now ends with reports that no coordinator receives at first, which catches `no-resend` in 100 of 100 seeds. Of the other 20 planted bugs, 19 are caught within 100 seeds, and `checkpoint-forgets-order`
within 400. The patch now applies to 9ed3f2d9. Its new `merge-by-progress` is the previous merge: it fails the six seeds above, but none of the first 2,000.
