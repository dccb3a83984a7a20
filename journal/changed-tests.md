# Tests, checkers and promises that changed since 0.2.0

A second reader, who wrote none of the changes, read the differences from 22e56d9 to 0.3.0 in progress (e070f19, and the point map's tests after it)
in `tests/`, `tools/gridse_check/`, `benchmarks/` and `docs/promises.md`. Changes that are not listed add checks, move code or follow a signature.

| Change | Verdict |
|---|---|
| The reference takes a listed lower limit of a bus's sigma | **Weaker.** The widening is [deliberate](bugs/lone-meter-behind-sag.md), but nothing checks its size or its buses. One contradicted reading permits it in a feeder, and one in a substation permits it everywhere. Too small a sigma still fails. The check had no test; it has one now |
| Promises: corruption beneath the file system shows only after a read or the scrub | **Weaker wording.** A healthy status no longer claims that the disks are intact. The [product detects more](bugs/healthy-before-scrub.md) than before. The README lists it, with an expected failure |
| Promises: promise 7 and `continue-without` depend on clocks, and clocks that were ahead stop publication | **Weaker wording.** 0.2.0 said that only promise 8 did. The README lists both, each with an expected failure |
| Promises: a long election can cost a snapshot | **Weaker wording**, of a limit that 0.2.0 gave only in `performance.md`. The README lists it, with an expected failure |
| Promises: no audit of an estimate of 0.2.0 | [Justified](bugs/audit-of-another-release.md): the condition was always the same release |
| `EveryElementIsReportedOnce…` let any node and link be unknown | Was wider than [its cause](bugs/undetermined-link-flow.md). Now exactly the undetermined nodes are, and only their buses' links may be |
| The torn log was read without `MemberDisk` | [Justified](bugs/zeroed-log-block.md), but no test had a torn log there. `TornEndThatWasNeverAppliedIsReadable` now does |
| The simulator excused a refused stream until the activation's acknowledgement | [Stricter](bugs/loosened-simulator.md) in the first snapshot, but wider in later ones. Now both rules apply |
| The simulator's waits, invalid frames, calibration, etcd limits and consensus faults | Stricter |
| `--skip-contradicted` in the fault tests | As strict: it was unconditional, and these estimates are [now audited](bugs/checker-skips-suspect-estimates.md) |
| Median sigma, weights of shunts, `random_networks.py`, the bad joint, scopes | Stricter |
| The reference's priors, frozen meters, bypassed branches and corrected taps | Justified by changes of the model: [section level](bugs/silent-meters-outvote-flow.md), [large sigma](bugs/large-sigma.md), [frozen](bugs/frozen-meters-outvote-flow.md), [bypassed](bugs/sensor-on-bypassed-branch.md), [tap](bugs/corrected-tap-keeps-ratio-error.md). No limit grew |
| 404 for an unknown feeder or area; `absent` for a removed bus | Justified: [filters](bugs/unknown-filter-gets-200.md), [history](bugs/history-of-removed-bus.md) |
| `UncertainValueDoesNotClear` starts from an inferred value | [Justified](bugs/lost-readings-clear-alarm.md); a new test has the old start |
| `OneLateGatewayCountsOnlyIfThereIsNoOther` is deleted with its function | [As strict](bugs/overloaded-gateways.md): `BacklogOfOneGatewayCostsNothing` and `SlowGatewayWhoseTwinIsDownStartsShedding` have its cases |
| The collector's times: -100 to 100, and 4300 to 4350 | Justified: [nearest sample](bugs/earlier-sample-wins.md), [rank after an outage](bugs/restarted-gateway-wins.md) |
| A second CFG-2 before the fallback; an invalid time or row does not throw | Justified: [CFG-3](bugs/cfg3-replaced.md), [invalid rows](bugs/one-error-stops-all-telemetry.md). The tests now check that the time or row is not used |
| The calibration index selects the newest proposals | [Justified](bugs/calibration-selected-by-feeder.md) |
| The console waits for a version instead of a reload | [Justified](bugs/console-activation-reload.md) |
| The backup tests' corrupt blob, and `MissingBlobError` after a failed run | As strict; [justified](bugs/lost-blob-stops-backups.md) |

## Later changes

An independent review read the changes from e070f19 to edbae52. The last five rows are later ones, from a second independent review.

| Change | Verdict |
|---|---|
| `CollectorTest::publish_status` returns nothing for a report with `is_out_of_order` | **Weaker.** It is [justified](bugs/gateway-reverts-older-report.md) for `ConflictingStatusWithAnEarlierTime…`. But a replay has that flag too, so `RepeatedOldReportIsNotPassedOn` now passes even if the replay is passed on, as without `&& !is_replay` in `collector.cpp:191`. It has since been repaired, and expects that `reports_` is empty |
| Promises: the deadline "needs a cluster that is sized for its network" | **Weaker wording** than the project's goal, although the page did not name the deadline before. The README lists overloaded coordinators and gateways, with expected failures |
| The reference's check of widened sigmas | Stricter: it bounds their size, at twice the explained shift, and a substation's reading permits them only in the feeders at its bus. Too small a sigma still fails |
| `UnsolicitedStreamUsesConfiguration3OnlyUntil…` is replaced by `UnsolicitedStreamTest` | [Justified](bugs/unsolicited-scales-guessed.md), with more orders of frames. Its last case has no replacement there: after a CFG-2 with other contents, the next CFG-3 applies again. That case has since been restored |
| `SwitchingGraphTest` expects more affected sensors | As strict, since the lists are exact. Justified: [trip](bugs/held-voltage-after-trip.md), [tap](bugs/held-flow-after-tap.md) |
| `SkipsOnlyTheRowsOfUnknownElementsOnRequest` no longer expects an exception | [Justified](bugs/one-error-stops-all-telemetry.md). `NoInvalidRowStopsAnUnrelatedElementOnAGateway` checks that such rows are dropped and reported |
| The simulator excuses a refused stream only in an activation's first snapshot | Stricter in later snapshots. It now asks whether the previous snapshot's model lacks the stream, instead of the first model |
| `collect_powers` in `flows_test.cpp` | Stricter: exactly the undetermined nodes are unknown |
| `test_entry_that_the_device_confirmed…` repeats the report until it is logged | As strict for its subject, and it now requires the confirmation. It no longer shows that one report suffices |
| `test_every_route_at_its_quota` repeats its preparatory changes after 503 | As strict: the writes under load are unchanged |
| `raises=` on three expected failures | Stricter: other exceptions now fail |
| `test_known_issue` selects `*.DISABLED_NAME` | As strict: exactly one test must still run |
| The text `row 2: it has 5 cells`; a tenth field of `SwitchReport`; `Link` omits a sleep of 0 s | As strict |
| `UnsolicitedStreamTest` expects invalid channels where it expected the scales of CFG-3 | **Fewer values**, with exact expectations as before. It follows the [deleted timing rule](bugs/unsolicited-type-from-timing.md), and the changelog has the upgrade step |
| `ContradictedReportDoesNotRevertAnotherGatewaysChange` records the change at 91,010 instead of 31,000 | [Justified](bugs/late-report-delays-change.md): another gateway cannot log a report before it arrives. The checks are unchanged |
| The runbook test waits for both gateways' revocation | Stricter |
| The release fixtures' factor cutoff is 2,750 ms instead of 3,500 | Less time for the workers, with the same commit cutoff, data and assertions. It avoids a [limit of the product](bugs/fixture-cutoffs-leave-one-period.md) that is not the subject of these tests, and that has no test |
| `count_pixels` accepts ±2 of 255 per channel | **Wider**, because the exact comparison was wrong: a profile that was drawn under its translucent band had no pixel of exactly its color. No two different colors of the theme are that close |

## Changes after 4dbd73d

Another second reader, who wrote none of them, read these.

| Change | Verdict |
|---|---|
| The checker accepts widened priors that the readings contradict, up to a bound (2573eec) | The old check was [wrong](bugs/checker-refuses-widened-priors.md). The new one was **weaker** than needed: it bounded only the active power's variance, so a planted factor of 100 on the reactive power passed. Now it bounds both, with a test |
| `_add_unchecked_variance` | Was **weaker**: it trusted the listed fault probability, and a planted factor of 10 on lone voltages passed. It has since been removed, with its test. A new test requires that a factor of 1.1 is reported |
| `test_loading_sigma_includes_the_fault_rate…` has a load of 0.9 instead of 1.1 | The old case contradicted the expected failure of a small overload. The formula is the same, but 1.1 was left without a lower bound. It has one again |
| `test_changes_are_accepted_without_a_recent_archive…` | It also checks repeated IDs, but was **weaker** in repeating a change after any error. Now only after 503 |
| `test_dense_switching.py` sends frames until the status names the mesh | Justified: only a pass finds the mesh. It adds the recovery, but accepted any outcome meanwhile. Now none may be complete |
| `test_rotation_notices_a_second_secret…` | Checks the message, but **no longer the exit code** |
| `lost_readings_test.cpp` replaces the cases of `evaluation_test.cpp` with hand-made sigmas | [Justified](alarm-exposure.md), and stricter: a power flow is the oracle. `ConnectingALoadDoesNotHideARecovery` had no replacement, and has since been restored |
| Its random test exempts an absent meter of a load without a specified power | Added after a failure, but right: nothing bounds that load. It permits only holding an alarm, never clearing a true one |
| `SnapshotsAreSkippedInsteadOfABacklog`: at most 3 of 20 published instead of at least 5 | The old check was wrong: it required late estimates. The bound on the backlog and the recovery are unchanged |
| `LostArchiveDoesNotPreventExpiry` expires one estimate later; `FailedReads…` waits 100 periods | [Justified](bugs/late-stores-expire-estimates.md), with exact counts; stricter |
| A second shortening of the retention needs a confirmation | [Justified](bugs/unapplied-retention-edit.md). The first change has its own test |
| `test_continuing_on_an_old_disk…` restores the store too | Still an expected failure; the former case is a passing test |
| An early report leaves the statuses `[0, 0]` instead of `[0]` | As strict: the lists are exact, and the [second change](bugs/early-report-after-restart.md) keeps the state |
| `MistypedSensorLeavesNoPartialSum` refuses a negative term on another topic | Stricter. [Removed sensors](bugs/removed-sensor-stops-neighbors.md) have their own tests |
| The console: "Partly open at bus N", the end of the long log, `edit_responses` passes errors on, every reply of the tie's change is lost | Stricter, or as strict |
| The collector's release times: 150 instead of 350 without a skipped sensor, and 75 instead of 350 in two snapshots after a restart | As exact. The old times were the [bug](bugs/silent-meter-delays-stream.md), whose entry has the cost |
| `test_estimator_limits.py`: seed 107 passes, and seed 117 is the expected failure | Stricter |
| Removed marks of expected failures; `SeparatedCoordinatorsTest`; `alarm_benchmark.cpp` | The same checks, or more cases |

## New tests

Every test that a bug's entry names exists, apart from two outdated names that were corrected or reported. No new test lacks an assertion.

| Test | Finding |
|---|---|
| `test_entry_that_the_device_confirmed…` | Slept 0.5 s before a report that had to be the newer one. It now waits for the logged confirmation |
| `test_every_route_at_its_quota` | Its 120 preparatory changes now survive an election. The two writes under load still fail on one 503, which is its subject |
| `test_telemetry_connections.py` | A dry run listens for 1.5 or 3 s, so a longer stall of the machine fails it |
| The expected failures in `test_telemetry_changes.py` | A timeout also counted as the expected failure. It no longer does |

## After the rule of [ownership](data-directory-ownership.md)

In `test_directory_copy.py`, three tests expected a silent switch to the directory's own data where only the logs or another cluster ID suggested it. They now require the refusal, apply its remedy,
and make the same final check. `test_copy_that_has_run_on_the_original_data_is_refused` simulates that run in `cluster.json` instead of a log.
`test_upgrade_keeps_edited_paths_that_have_been_in_use` is stricter: it requires the refusal and follows the other remedy.

## Release fixtures and lost archives

`compute_response_digest` repeats a request after 503. Every read needs a synced write of etcd within 1 s, and 503 is its documented answer otherwise, which a loaded machine caused. The digests are compared as before.
`test_intact_copy_restores_the_request_ids` no longer waits for the coordinators. `test_console_can_read_the_current_model`, an expected failure, became
`test_current_model_and_its_bus_history_are_readable` and a test with the real console.

## Second reading of the estimator's changes

An independent review read these changes.

| Commit | Verdict |
|---|---|
| 8a19cd30, the checker's "listed branch" | The old check was wrong, since the manual documents the variance of an unchecked tap. The new one was less strict: it took the probability from the estimator's listing, so an inflated variance passed with a matching probability. As the reader asked, that probability is now at most `tap_fault`. The checker still accepts either variance for every tap |
| f91865da | Accepted: no assertion changed. The scenario is weaker, with one etcd member, cutoffs of 2 to 7 s and frames for one snapshot in ten, so it cannot show rounds that continuous frames starve. 7ea57ef5 has a unit test of that. The reader did not reproduce the old test's failure |
| 2f568623, `test_network_shapes.py` | As strict: it only extracts a function |
| ca7e4c80, `lost_readings_test.cpp` | Stricter: an expected failure became an assertion |
| 7e174f5a, 9b865197 | No existing test changed |

After that reading, `test_high_meter_that_other_readings_refute_is_listed` became an expected failure with the same assertion, because its fix was [undone](bugs/idle-loads-list-good-meter.md).

## Repair without a membership

The stores of `BlobDiskTest.run_repair` had no membership record, which [a repair now needs](bugs/restored-cluster-skips-repair.md). They get the initial one, as every real store does. The checks and seeds are unchanged.

## The count of revocations

`test_token_rotates_without_a_miss` required that a rotation changes only the secret. A revocation now also writes `revocation_count`, so the comparison omits that one line.
A second reader found that right, but the test did not require the line. It now requires a count of 1, and omits only one line.

## Changes after d82f2e03

A second reader, who wrote none of them, read these. Planted violations are recorded in the linked entries; the other rows were only read.

| Change | Verdict |
|---|---|
| The checker accepts widened pseudo variances | **Weaker**, and [tightened in part](bugs/pseudo-loads-hide-overload.md#second-reading-of-the-checker) |
| `OldHeldVoltageOfAnotherFeederDoesNotClear` | Justified, but [narrower](bugs/held-level-hides-its-loss.md) |
| The [viewer's test](bugs/viewer-causes-skips.md); the [refetched value's](bugs/fetched-value-blocks-copy.md) | Stricter |
| Expected failures of alarms, holds, backups, the status, idle ties and pseudo loads became assertions | Stricter, with the same cases |
| The idle tie's assertions are expected failures again, because its [fix was undone](bugs/idle-tie-passes-for-outage.md) | Not read by a second reader. The cases are unchanged |
| `test_directory_copy.py` checks which files change, instead of a line of `cluster.toml`. Its expected failure passes for five layouts | Stricter. The remaining case has a new expected failure |
| The activation after lost switch states passes `accept_loss` | Another requirement than the expected failure's. It also checks the states and a restart, and that nothing changes without the flag |
| A refused rollback must exit with 2 and name its cause | Stricter |
| `StateSizeTest` omits `nominal_powers` | As strict: the field is gone, and the loop maximizes its successors |
| `RestoredTapsTest`, `test_tied_substations.py`, `alarm_inputs_test.cpp`, the fixtures and the mock gateway | The same checks, or more cases |

## Error bars for idle loads and hidden sags

| Test | Change | Reason |
|---|---|---|
| `test_error_bars_cover_the_fault_of_the_only_voltage_sensor` | A σ below 0.025 pu, not 0.013. A new test requires a hidden sag to be covered | [Both states read alike](hypotheses-across-phases.md#a-sag-that-a-voltmeter-hides) |
| Three of `test_offline_commands.py` | Twice the σ, and the published resolution in place of 1e-6 | The resolution follows the σ |
| `test_common_error_of_a_voltage_sensor_…` | All three channels must be rejected and no value misleading, in place of a suspect zone | The rule that flagged it is deleted |
| The checker's limit on a widened σ | It allows an outage beyond zero readings, and 0.02 pu below a suspect busbar | The new shifts |

## Changes from 0.3.0 to f6a69a79

A second reader, who wrote none of them, read the changes that had no such check, and those that earlier reviews had left as weaker. *Justified* means that two states give the same inputs.

| Promise | Verdict |
|---|---|
| A stream that returns late can miss one more estimate (K23 became a condition) | **Justified.** Before its frame arrives, it and a dead stream give the same inputs. Waiting for both would pass the deleted test within the deadline, at a second for every estimate of a network with one dead stream; the page now says so. `UsesTheSecondFrameOfASilentStreamThatReturnsLate` bounds the loss at one estimate, which names it |
| An outstation's event is at most 0.4 s plus `tolerance_ms` late | **Justified:** no event and a later one read alike behind a backlog. The page was incomplete: values stay held during a stall or a takeover, 5.5 s in [one run](release-fault-runs.md#findings). It now states that |
| A finished estimate is published late after a long election | **Stricter.** 0.3.0 skipped it. The expected failure became an assertion, which also requires the next estimate in time |

| Sanitizer or checker | Verdict |
|---|---|
| TSan omits `alarms_test`, `api_test` and `roles_test` | **As strict.** Under strace, their 662 tests make no `clone` call; a control with one thread shows its call |
| ASan and UBSan omit five checks in `lateral_smoother.cpp` | **Weaker**, for 15 minutes of compilation, and still so in CI. Built once with all checks at 1f3c344c, `estimation_test` had no report |
| The checker allows an outage's σ beyond a zero flow | **Weaker, and wrong.** It allowed 0.23 pu at every bus beyond the sensor's, even with good voltmeters there, and at none above it, although the manual covers those. That failed 3 of about 290 correct estimates. Now a subtree qualifies only if no trusted reading in it shows a supply, and it has a zero flow or held loads, or a change was too late. A test plants both cases |
| The checker took the smaller of two lower limits of a bus's σ | Wrong: the larger applies, so it failed a correct estimate and bounded the wrong limit. The same test has both |
| It allows 0.02 pu below a suspect busbar; and in a feeder with a tie and fewer than four voltmeters, or a rejection | **Justified:** a transfer, and a busbar that is off, read like the reported state there. Too small a σ still fails |
| It compares a scope's angles relative to its border, without a phasor | **Justified:** the scope's readings do not determine the offset. Its test plants 0.01 rad |
| It accepts a contradicted tap's variance up to one step, and a voltage's mean shifted by 4 roots of its added variance | **Weaker**, and still so: it bounds both, and recomputes neither. The audit and the comparison with the truth in the estimator's tests remain |
| The simulator excuses a returning stream if any area node is faulty | **Weaker** than needed, and still so: the exact rule needs the placement at each moment |
| The simulator allows seven round trips between sites; its telemetry excuses equal times | A limit for a new feature, which the manual states; justified |

| Test | Verdict |
|---|---|
| The rollback after a kill moves the leadership with the third member | **As strict.** Each move restarts the loop, so the copy and the estimate still follow that member's stop. No assertion changed |
| Two outstation tests poll once a day | **As strict**, and no poll can repair a lost value |
| The stall test first waits until the breaker is known | **Stricter:** the restart can no longer satisfy its wait for the stall |
| The only voltmeter's σ may be 0.025 pu, and three offline tests | **Justified:** a sag behind a high reading equals a normal state. The new bound on the resolution is half a step |
| A common error of three phases is rejected instead of suspect | **As strict:** exactly those channels, and no misleading value |
| `VoltmeterThatTheViolationContradictedDoesNotClear` lost its control | Was **weaker. Restored** as `OnlyKeptCausesHoldAnAlarmAgainstTwoContradictedVoltmeters` |
| `SeededLostReadingTest` skipped 1,578 seeds whose baseline keeps the alarm | Was **weaker. Tightened:** all 886 true violations among them must stay active, and do. Of their 133 clear recoveries, 37 keep the alarm in that snapshot, as the estimate alone does, and only an examination had raised 15 of those |
| `test_rejected_load_falls_back_to_its_prior` got a second voltmeter | Was **weaker. Restored**, with the σ of one voltmeter |
| Two of four variants of `test_telemetry_faults.py` | Were **lost. Restored**; they pass |
| A dense mesh's σ ratio of 2.5 (K26); a high meter that is not listed (K27); 75% coverage at three times the tolerances | **Weaker**, since the readings do tell those states apart. Their goals are **expected failures** again, as K26, K27 and K125 |
| Two expected failures of one pass had no row | They are K126 |
| The calibrated RMS error under constant errors (K28) | Justified, but unbounded. **Tightened** to twice the uncalibrated one |
| An idle tie with two zero flows (K31); twice the error of WLS on a small exact network; 4 of 40 light-load outages unflagged | **Justified:** an open tie, a slightly wrong model and lower loads read alike. Each test bounds the probability or the coverage, or requires the cause |
| K24's expected failure moved from the tree's bytes to the manifest | **Stricter:** every role's bytes may now double at most, where two had a factor of 8 |
| The tutorial's RMS error is below 2 σ | A new test, which also bounds σ by 0.002 pu |
| Three tests that refused per-phase networks | **As strict:** the refusals are gone, and their successors test the features |
| Two collector tests got a silent peer; the invalid requests send CSV to the load profiles | **As strict** |

## Changes after f6a69a79

The same reader read every hunk of `tests/`, `tools/` and `benchmarks/` that removes a line. The estimator's author read that reader's changes of the limits on weights, and found them sound.

| Change | Verdict |
|---|---|
| The checker's limit on a widened σ includes a tap's absorbed drop, the feeder's voltage spread where a tie is in doubt, and the limits of feeders within three hops of a widened border bus | **Weaker**, for the error bars that fix K77. Each term comes from recomputed residuals, and too small a σ still fails. The spread applies with open ties too, since a transfer is a closure and an opening |
| The simulator accepts another calibration digest after an activation or a rollback | As strict: the entries must be equal, apart from the areas that now locate them |
| `UncalibratedFeederLoadsNoUnrelatedProposals` became an assertion, with the feeder in another area | Narrower, as is the fix of K99: a feeder still loads its own area's proposals |
| The expected failures of K77 and K29 became assertions, with more seeds | Stricter |
| The sign-in proxy's test takes the proxy from the build | Stricter: it now runs |
| `Deployment.wait_for_complete_estimate` reads the zones instead of the buses; its reads time out after 6 s and are repeated | As strict: a bus is stale only if its zone is, and the whole wait keeps its limit |
| The fixtures of `fault_tolerance_test.cpp`, `estimation_test.cpp` and the phasor unit | The same checks |
| Four seeds of the noisy ring were replaced, because they had passed before the fix too | They are back, beside the new ones |

Three rules of the new fault runs were widened after a failure. A reader who did not write them read two:

| Rule | Verdict |
|---|---|
| Frozen sensors need no proof in a run's first snapshots, if the cluster had another load before | Justified: the record lacks the earlier values. Runs without an earlier load are checked as before |
| A delayed report without a time may be logged at any time from its earliest to its arrival | Justified, as that is the ordering rule's interval. It cannot notice a time that is too early within that interval |
| With telemetry, a model's first estimate is not solved | Not read. It follows the condition on activations |

## Backfed conductors

An independent tester read the three tests that cc8542eb changed, and compared their conductors with the power flow.

| Test | Verdict |
|---|---|
| `test_backfeed_of_a_reported_open_conductor_is_exact_and_not_suspect` | The old test was wrong: it required `deenergized` at 0.224 pu, and a suspect zone for correct states and readings. The new one is **stricter**, since its limit on the error now includes that conductor |
| `test_reported_opening_of_one_regulator_misleads_nobody` | The old test was wrong: the conductors have 0.468 and 0.512 pu. The new one named no phase, and under `open_cb` another phase is `magnitude_only` anyway. Its zone is suspect, so no value was checked. **Tightened** to the open phase's status and magnitude |
| `test_switching_transfers_and_deenergizes_phases` | The old test was wrong: the conductor has 0.598 pu. The new status is as exact, and the spare lateral still checks `deenergized`. Its zones are suspect, so the new value was unchecked. **Tightened** to the true magnitude |

## Aggregates' settings, dropped commits and checkpoint format 2

A second reader, who wrote none of them, read the changed tests of 5ab3b1db, ddcd3cee and bf4a074c.

| Change | Verdict |
|---|---|
| `EstimatesExpireOnlyAfterTheirAggregatesAreSaved` read the gateways' reports instead of `/v1/status` | Was **weaker**: no test showed that the error reaches the status. **Restored**, as a problem |
| `LostBlockIsReportedAndOmittedOnceItsLossIsAccepted`, in place of a tester's script that accepted only the estimates' ranges | The replacement is justified, as a block has a range of its own. It was **weaker**: it read no status, counted the remaining alarms, and needed a failed read. **Tightened** to the status before and after the acceptance, the exact IDs, a restart and a stopped store. The script passes on real processes once it accepts both kinds of range |
| The roles' tests of retention and switching storms write a cursor | As strict: they had relied on the absent cursor, which was the bug and has its own test |
| A full `MemoryBlobDisk` accepts the aggregates' blobs | As strict for all others. Its reserve is unlimited, so it does not show the real disk's limit of one half |
| The compliance test has rows of 1 ms, and `interrupted_ms` | As strict: the same numbers |
| `PeerUrlsTest` looks at one member's URL instead of all | Narrower in that check. The quorum and the join over TLS still need the others |
| `MergeKeepsTheNewestPositionsAndSettles` marks the earlier positions as checked | Justified: unchecked ones now follow another rule, which has a stricter test |
| The newer checkpoint has the checkpoint's format plus one; `unlink` instead of `os.remove` | As strict |

### The element mapping

Read by a tester who wrote none of it. The old tests were right for 0.4.0, which dropped what the mapping now translates.

| Change | Verdict |
|---|---|
| `ProfilesOutlastAModelUnlessItRenumbersAnElement` became `ProfileFollowsItsLoadButNotItsFreedId` | **Stricter.** It required the loss of a renumbered load's profile. The new one also checks that a load which takes the ID gets none. It uploads again before it reads the prior, but `RenumberingEquivalenceTest` reads the translated priors directly |
| Both `RenumberedSensorIsNotFollowed...` became `RowFollowsItsRenumberedSensor...` | **Stricter.** The sensor that inherits the ID still gets no value, now both before and after a restart, and the right sensor must get it. `BreakerFollowsItsEndOfALine...` checks the status of a row that cannot follow |
| `RowIsUnboundIfItsNameMoves` became `RowIsUnboundIfTheMappingChangesItsIdOrItsSides` | **As strict.** The point map no longer compares labels, so it gets mappings. The two tests above move a name, and `ElementKeepsItsIdentityThroughOneEdit` renames one |
| `RowIsUnboundIfItsIdStandsForAnotherElement` was removed | **One case was lost:** an external ID outranks a moved name. It is back as `ExternalIdOutranksAMovedName`. The breaker's test has the changed external ID |

## Telemetry

An independent tester read the telemetry's changed tests and conditions, and ran the script of the first row.

| Change | Verdict |
|---|---|
| `EstimateIsSuspectWhileAReportContradictsTheLogButNotUnderAnOverride` replaces the set-back form of inputs-K24 | **Right, but weaker.** The script requires the device's state, and still fails: the live bus is `deenergized`, now in a suspect zone. A replayed report looks the same, so the test requires only the promised flag. **Tightened** from one estimate to ten |
| `BacklogDelaysTheConfirmationAndIsNotMeasured` expects the present value | **Stricter.** The old test required a value that was 3 s old, and the delay of over 400 ms that came with it. The new one keeps the upper limit, checks three snapshots, and requires the polls to end |
| The condition on lost reports | Narrower for devices that retain all states. It claimed too much for a gap that hides the unretained successor of a retained report, so that exception is back. The audit also raises a false flag, K300 |
| The condition on clocks | Narrower than before |
| The condition on outstations | Justified: paced events without tags equal live ones. It omits the assumed symmetry of the link, which is K301 |
| The condition on unknown states | It limits only the new promise of suspect zones. It could be lifted if coordinators took missing notices as doubt, which is untried |

## The drift of held values

An independent tester read the changed tests and checks of 1eb97994, and planted wrong variances.

| Change | Verdict |
|---|---|
| `test_errors_that_widen_pseudo_loads_raise_their_learned_tolerance` expects exactly 0.1 and then over 0.2, instead of below 0.02 and then over 0.1 | The old test was wrong: it required the collapse that was the bug. The new one is as strict: it still shows a fall from the starting value of 0.25, now exactly, and a rise to a higher limit |
| The reference's smallest variance of a held voltage | The old one was of the replaced model. The new one is as strict: while nothing changes, a planted factor of 0.9 is reported |
| The checker allows a larger variance where its residuals show a change | Justified and bounded, but **weaker**: it does not require that variance, so after a change a planted factor of 0.1 passed. Only `test_held_values.py` would notice. As before, up to 8 readings of a feeder may have any larger variance |
| The same allowance | It [refused correct estimates](bugs/checker-refuses-drift-of-held-voltages.md). The tester widened it by the start point's errors. A second reader found that justified: both terms are recomputed from the reference's state, and only permit a larger variance. The planted factors of 0.9 and 2 are still reported |
| Held meters may triple a group's factor, instead of ten times; K113's case passes | Stricter |

The same second reader checked the two tests that a tester tightened, of an opened regulator and of switching per phase. Both keep their assertions, and now compare the backfed phase with the power flow.

## The faster table, smoother and reduction tree

An independent tester read the tests that 9549eddd..cec0cd19 changed beside `src/estimation` and `src/reduction`.

| Change | Verdict |
|---|---|
| `SumsStandForTheirDirections` uses `add_common_error`, with a mean of 0 instead of 0.1 | As strict: the limits are the same, and the estimator only ever passed 0 |
| `MatchesDenseLeastSquaresAndCovariances` has 30 more seeds, with sensor terminals | Stricter: the first 60 problems are unchanged |
| `DuplicatedAndReorderedMessagesOfADeepTreeChangeNoBit` has twice the areas | Justified: regions now have more children, so a deep tree needs more areas |
| The marks of K231, K331, K332 and of one case of K330 are removed | Stricter |

## Shedding per area

An independent tester read the changed tests of 159c3937, 041109bd and d369262e.

| Change | Verdict |
|---|---|
| `measure_shedding` in `areas_test.cpp` returns the largest fraction of the global and the areas' states | As strict: slow workers must still shed, and a slow tree must shed no area |
| `StartsAtTheSecondSaturatedSnapshot...` holds the fraction for 8 snapshots instead of 26, and ends within 15 instead of 45 | Stricter on the end. The hold is shorter because the probe starts then, and `ProbesOfALastingOverloadCostNoSnapshot` checks what the hold protected |
| `ConvergesToTimelyCommits...` permits three skips instead of two in every 32, and checks the mean work time | Stricter. The mean of 100 snapshots replaces the last one, with the same limits |
| `SlowTreeNeitherStartsNorProlongsShedding` ends the shedding with published snapshots instead of skipped ones | **Weaker, with cause.** Growth in skipped snapshots made areas oscillate ([measured](overload.md#one-fraction-per-area)). So a tree that causes skips now prolongs the shedding until the probe, which `AreaLoadsTest.SheddingEndsWithoutAPublication` covers |
| The two tests of admitted feeders pass a fraction; `log_reader_test.cpp` stores real records and counts transactions | The same, and stricter |

## Alarms, aggregates, `continue-without` and outstations

An independent tester read the changed tests of the fixes from c6882785 to cec0cd19. Those that are not listed only lost an expected failure's mark, gained cases, or moved code.

| Change | Verdict |
|---|---|
| `NoUntimedSwitchingIsUncertain...` has a round trip of 200 ms instead of 300 | **Weaker, with cause.** At 300 ms, an asymmetric link gives the same arrivals for switchings beyond the tolerance on either side, so the old test required K301. Nothing bounded the new flags, so `UntimedSwitchingIsUncertainOnlyWithinARoundTripOfItsSnapshot` **restores** the 300 ms workload with that bound |
| `ValueFromAfterTheSnapshotDoesNotReplaceAnEndedHold`, and the verdicts of a shared stream | Stricter: an exact value and label, and every gateway instead of one |
| The tests of `continue-without` pass `--no-disk-restored` | As strict. A known loss is still refused with it, and the bare command must now be refused |
| Two of the three backfeeds of K282 moved into `CASES` | Stricter: they must be backfed, and each has a control that must be dead |
| `ZeroThatAnotherVoltmeterRefutesRaisesNoAlarm` | An expected failure again, since its fix [was reverted](bugs/deep-sag-raises-no-alarm.md) |

## Workers, readers and the replayer, for 0.5.0

An independent tester read the changes to their tests since `9549eddd`. All others only add tests or helpers.

| Change | Verdict |
|---|---|
| `BackupRunsAPassThatItsPrimaryReportedWithOtherInputs` searches all slices of an entry | As strict. An entry now has several slices, and the same batches are dropped |
| `test_replayer_switches_a_renumbered_line` is no longer an expected failure | Stricter. Its body is unchanged |
| The mock gateway accepts batches of frames | Nothing is loosened: it records them, and the new test compares their bytes |

## The tree's shape and speculation

An independent tester read the changed tests of 7920fe63, 22c91c6b, cbdd1eb1, 99c659ff and 623a16a2.

| Change | Verdict |
|---|---|
| `DuplicatedAndReorderedMessagesOfADeepTreeChangeNoBit` has 40 areas instead of 20 | As strict: both trees have two levels of regions, and the assertions are the same |
| `RangesWhoseHostsHaveAllFailedStayFreshAndFollowSwitching` also kills the hosts of the region above | As strict: the same ranges lose their hosts, which are now four nodes instead of two |
| `simulate --areas` also draws 40 substations, which redraws its seeds | The properties are the same. **Less coverage, with cause:** a region below a region now needs 33 areas instead of 17, so about one seed in nine has one, instead of at least one in four |
| `send_generated_snapshot` can delay single streams | Unchanged without delays |

## The gateways' omitted slices, compact catalog and acknowledgements

An independent tester read the tests of 3298e402, 2694326b, 9cea38f4, 982d3532, a07b49d1 and 608197e3. They change one existing test and remove none.

| Change | Verdict |
|---|---|
| `BackupRunsAPassThatItsPrimaryReportedWithOtherInputs` searches the repeated field `slices` | As strict: it still drops every batch with that stream's slice for the primary, and its assertion is unchanged |

## The load on etcd

| Change | Reason |
|---|---|
| `HandoverPolicyTest.BurstOfALargeClustersRequestsIsNoSlowness` is removed | It tested the election timeout that grew with the nodes, which is [removed](etcd-load.md) |

## Reads that follow their element

| Change | Reason |
|---|---|
| `compute_aggregate_digests` adds `newest_ids=false` | The fixture of 0.4.0 has a renumbering, so only the stored IDs give its digests, which are unchanged. `test_reads_follow_a_renumbering_of_release_0_4_0` checks the default |
| `RenumberedReadsTest` replaces `RowsFollowTheirElementsThroughARenumbering` | That one required another bus's past by default |
| `test_renumbered_views.py` replaces `test_trend_omits_the_snapshots_of_an_earlier_model` | That one required a gap for a bus that was only renamed. The new one exchanges two IDs, and checks the values of both trends |
| The console test expects "the device reports closed" instead of "1", and `expect_doubt` the field `terminals` | The wording was the bug |
| `test_outage_of_all_generators_is_covered` (K280) estimates a batch | Its single snapshot had the readings of idle generators, which `test_idle_generators_show_no_outage` forbids to cover. The assertion is the same, and it also checks the restoration and line sensors |
| The last backfeed of K282 moved into `CASES` | Stricter: the phase and the secondary must be backfed, also for a bank of single-phase units |

## The outstations' takeovers and refusals

An independent tester has read the first three rows: each test is as strict as before, and the removed mark of K220 has a successor for what remains. The others are that tester's own changes.

| Change | Effect |
|---|---|
| `SeededOutstationTest` calls its check as a function, which `SeededValueTest` shares | The same seeds and assertions |
| The listener of `OutstationSessionTest` counts a refusal, as the session did before | The same assertions |
| Seeds 8317 and 10215 of `simulate` are tests again | They pass. The simulator's draws have changed since they failed, so they may not reach that case |
| The two takeover tests of `test_outstations.py` run with one etcd member | The same faults, times and assertions. With three members, an election on a loaded machine skipped the snapshots that the takeover must not lose |
| `test_values_that_were_sent_for_another_snapshot` appends a later frame to the edited record | The same assertion. If the run ended within 250 ms of the edited snapshot, the device's last values stayed admissible for ever, and the test failed for both outstation protocols. That record now passes, and with an offset of 0 it has no violation |
| `UndatedTelemetryResumesAfterAnOutageDespiteASlowSource` also pauses the coordinators | Stricter. They had skipped each snapshot of the outage, so the clock guard never waited |

## Faults of whole sensors

| Change | Effect |
|---|---|
| The marks of K330 and K331 are removed | Stricter |

## A full backup disk

| Change | Effect |
|---|---|
| `test_shorter_retention_frees_a_full_backup_disk` shares its setup with a new test, and waits for the fixture's aggregates before its first backup | The same assertions. Estimates that the backup's aggregates lack are no longer deleted, so the wait keeps it deterministic |
| `RefusesAnInvalidFileWithItsRow` has `about 1` instead of `n/a`, and `FuzzTest.MeterFile` merges the parsed intervals before it computes priors | `n/a` is now a [missing reading](bugs/meter-intervals.md). The parser returns intervals instead of hours |

## Review of the faults of whole sensors, and of the observers' sigmas

By an independent tester.

| Change | Verdict |
|---|---|
| The marks of K330, K331 and K516 are removed | The assertions are unchanged, but other inputs still fail them. Those are now expected failures: K570, K616 and K617 |
| `test_error_bars_cover_a_reversed_head_sensor_above_unmetered_loads` replaces the control of accuracy-7 | The control is wrong: it expects a median σ below 0.02 pu with a lone voltmeter, which has at least 0.022. The replacement lacked its limits on σ and on suspect zones, and stopped at 60% of the load. The limits are restored, and a new test at peak load fails (K615) |
| The observers compare a wide σ with the readings' errors, instead of with the listed limits | The old check was wrong, but the new one is [far weaker](bugs/observer-trusts-area-weights.md) (K618) |

## Independent check of the reads that follow their element

An independent tester read the changed tests of b82b1103, 0fb3fb81, 61e6b8a2, 02259b0d and 629c6279.

| Change | Verdict |
|---|---|
| `compute_aggregate_digests` adds `newest_ids=false` | Justified: the digests are unchanged, and the changelog has the step. But only one bus of one fixture was then read by default, so `check_default_aggregates` now requires the stored rows of all other elements from that read |
| `RenumberedReadsTest` replaces `RowsFollowTheirElementsThroughARenumbering` | As strict for the new default. It compares with the history instead of an earlier read, and adds the activation's interval |
| `test_renumbered_views.py` replaces `test_trend_omits_the_snapshots_of_an_earlier_model` | Stricter: it fails if a trend shows the other bus's value, or omits the earlier model |
| "the device reports closed", and `terminals` in `expect_doubt` | As strict. Both still compare the whole text or object |

## Review of the throttled etcd clients and the withdrawal of feeders

An independent tester read the tests of afb3eb7c, 51f2bc2a and aeb48a8d.

| Change | Verdict |
|---|---|
| `HandoverPolicyTest.BurstOfALargeClustersRequestsIsNoSlowness` is removed | Justified: the option that it tested is gone, and another test covers the handover of a slow leader |
| `OverloadedWorkersOfOneAreaCostNoSnapshot` and `LateSourcesDoNotProlongShedding` are no longer expected to fail | Stricter: their bodies are unchanged |
| The fixtures of `isolation_test.cpp` and `area_loads_test.cpp` have further options | As strict: all are off by default |

## Review of the steps, the busbar's balance and floating banks

| Change | Verdict of an independent tester |
|---|---|
| `test_outage_of_all_generators_is_covered` (K280) estimates a batch | The same assertion and two more, but an easier input. The single snapshot is still wrong; it is K110, whose row names outages without a step. K630 has the ways to lose a step |
| K282's test moved into `CASES` | As strict, with a second circuit |
| `test_overload_clears_when_the_transformer_confirms_the_head_sensor` | Stricter: the former expected failure must pass, and has a control |
| The promise checker accepted an outage's error bars with any listed step | Loosened. `check_steps` now compares the step of a `sym_power_sensor` with the recorded frames. Other sensors, per-phase networks, scopes and telemetry remain unverified |

## Independent check of the full backup disk

`test_shorter_retention_frees_a_full_backup_disk` is as strict: its assertions, free space and workload are unchanged. The added wait establishes the new precondition of a deletion, and `test_disk_without_free_space_is_freed_of_aggregated_estimates_only` covers unaggregated estimates.

An independent tester read the tests of c5c4581a to f01f17a8.

| Change | Verdict |
|---|---|
| `RefusesAnInvalidFileWithItsRow` has `about 1` instead of `n/a` | As strict: `n/a` is a documented missing reading with its own test, and the list has three more cases |
| `FuzzTest.MeterFile` merges the intervals of load 13 first | Stricter: 13 is the model's only load, and the merge is now fuzzed too |
| `test_study_starts_from_an_estimate_with_a_backfed_phase` has a third case | Stricter: the first two are unchanged |

## Independent check of repeated requests, gzip disconnections and failed corrections

7dda7075, c065dcef and 27a9247f only add tests. They change and remove none.

## The simulator's steps, and two races of the telemetry tests

An independent tester read these changes, and ran nothing.

| Change | Verdict |
|---|---|
| The simulator's recomputation [applies the stored steps](bugs/simulator-omits-steps.md) | The old check was wrong. The comparison stays exact, but **a wrong step now passes** |
| The takeover tests have one etcd member | The old ones were wrong, since an election may skip a snapshot. The faults and assertions are the same; a takeover with several members is no longer covered |
| `test_device_checks.py` does not edit the run's last snapshot | As strict |
