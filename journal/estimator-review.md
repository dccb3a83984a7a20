# An independent review of the load prior, the hypotheses, the kept causes and the importer

This review is independent of their implementation. The machine was overloaded, so nothing here says anything about time.

## Replaced tests

The review covers the diff against 4c5426b6 of the estimator's, the alarms' and the calibration's tests, the reference estimator and the benchmarks.

| Change | Verdict |
|---|---|
| The checker's limit on a widened sigma needs no evidence, and allows a sigma of 0.0089 pu in any feeder with a tie | Still looser. The allowance has since been limited to feeders with a rejection or with fewer than four voltage readings, but no evidence is required |
| The limit on a load factor's variance sums the factors of the whole network, where 0.3.0 summed one feeder's errors | Was looser. It now sums a substation and its neighbors |
| The sigma above which a determined bus is withheld rose from 0.05 to 0.5 pu | A changed promise, with its reason in [load-prior.md](load-prior.md). The published sigma stays honest |
| The coverage at severity 3 with seed 1400 was an expected failure, and now declares the true tolerances | Still looser. With the defaults its intervals cover about 85%, which docs/estimator.md lists as a limit, and no test shows that. If two states read alike, the sigma must cover both |
| A small exact network may have twice the error of WLS, not 1.1 times. Area sizes may differ by 1 σ, not by 0 | Both were expected failures, and are approximations within their error bars. The first now checks the coverage |
| The promise checker skipped the value of every unconfirmed alarm | Was looser. Now another value is allowed only if the estimate lacks the violation |
| `PriorsConfirmNoOverloadAlarm` passed without any alarm | Was looser. It now requires one |
| `RepairClearsTheAlarm` and `BusWithManyLoadsDependsOnEach` allow one more snapshot | Looser in time. It follows from the design, since causes change with a topology version; it is no impossibility |
| The new `test_true_overloads_raise_alarms_and_one_faulty_sensor_confirms_none` first required a `probable_cause` of every alarm, and now of more than 20 | Looser than its first version. A named sensor must still be the right one |
| `..._lists_both_causes`, `..._is_no_certain_outage`, and the expected failures that `test_unconfirmed_alarms.py` replaces | Justified: two states read alike |
| `test_small_section_is_suspect_only_if_its_energization_is_wrong`, `AlarmOfAnEarlierReleaseClearsAfterARecovery`, `noise_free.py`, the removed markers | As strict or stricter |
| `deviations_test.cpp`, `SmallerShiftByPseudoValuesDoesNotOffsetALoss` | Tested stored exposures, which are gone |

## On real processes

The builds are those between 541f0d5f and 3f8a88a3.

| Check | Result |
|---|---|
| Replay under field conditions with switching: 6,000 buses, urban, sparse, two areas, 18 estimates | 18 audits confirm. All 44,173 values that zones reported equal the published ones. Coverage 96.4%, 1.0% suspect, no opening alarm |
| The same with 2,000 buses, dense, one area, 24 estimates, before the table of hypotheses | 24 audits confirm, 16,622 values are equal, no opening alarm |
| The same with the table, on another seed | 24 audits confirm, 16,616 values are equal, no opening alarm, coverage 95.6% |
| `gridse estimate --weights` with 1, 3 and 7 threads: 4,000 buses, urban, dense and sparse, with unreported switching | Equal but for the timings |
| Unreported transfers at four lines between two substations, with meters or pseudo values, in one area and in two | All 16 are suspect, none is misleading, and the audits confirm. The 16 normal snapshots are not suspect |
| 24 substations without an event, under five random losses of sensors | No alarm |
| About 20 alarms on 21 substations per run, then a random loss. With a restart of all processes, killed gateways, activations that change powers or remove the lost sensors, and 1, 2 or 5 areas | No wrong clear in 8 runs. Every alarm cleared after the recovery, and the audits with kept causes confirm |

Three bugs, all in `test_alarm_interruptions.py`:

1. **A false, confirmed opening alarm** when one load stopped below two sensors, or after the reported disconnection of all loads below two flow sensors. Two stopped readings counted as two appliances. Fixed in a9a8b66f.
2. **A wrong clear after the retention.** Causes are sought in the snapshot of the violation, and an element is released if that is gone. With a retention of 3 s, 2 of 19 alarms cleared under a constant loss of 70 s,
   and 3 of 41 when some sensors returned after 65 s of silence. The first attempt found nothing, because only the time with estimates counts toward the retention.
   Since 645782a6 an element stays while its sigma is still grown. The same seeds then gave 0 of 19 and 2 of 41, both overloads of a customer's transformer. That remains open, and its cause is unknown; a meter with a ten times larger sigma did not reproduce it.
3. **A missed opening** if the section's sensors deliver nothing in the snapshot between the last running value and the first zero. Only the previous estimate is compared. A restart of all processes at that moment is harmless. Open.

## The importer

About 125 variants of one feeder were compared with OpenDSS at 1e-5 pu. Among those that agreed at once are closed and open delta regulators, open wye banks, center taps with a neutral, ungrounded and zigzag windings,
open phases of lines and transformers, fuses, reactors, capacitor steps, PV systems, geometries, cables and double circuits.

| Found | Now |
|---|---|
| A script that computed its bases with a phase open, or with a switch open that it closed later, gave 12.47 kV buses a rated voltage of 208 V or 69 kV. The second case had no warning, since the comparison used the same bases | The voltage with all switches closed decides. A plausible base from `setkvbase` stays |
| A transformer's own `basefreq` was ignored: 0.011 pu | Its reactances are scaled |
| A reactor with Z2 other than Z1 lost its upper triangle: 0.012 pu | It becomes a `generic_branch` |
| A load with an unconnected neutral kept a constant power: 0.056 pu | A constant impedance |
| A load with one open conductor (0.037 pu), and a source of another frequency (0.005 pu) | Refused by name |
| One `InvControl` over PV systems with one and three phases adds an unconnected node. OpenDSS then reports zeros or arbitrary voltages, at times as converged, and the import wrote wrong bases | Refused by name. A check only after a failed solution missed it in one of two runs |
| A rating of 0 gave "does not converge" at the source bus | The error names the element |

These remain. Each gives a warning or an error that names a bus or an element, except the last.

- Names in Latin-1, and a three-phase load on a corner-grounded delta, are refused.
- An island with only a current source or a grid-forming inverter is de-energized.
- A PV system behind an open phase is off, while OpenDSS lets it feed: 0.09 pu.
- With `ppm=0`, the voltages to ground of an ungrounded island differ by 0.002 pu.
- A switch of 1e-10 Ω costs 1.4e-5 pu by rounding.

No case needed a change of `src/power_flow`.
