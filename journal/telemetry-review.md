# An independent review of telemetry and readings

This review is independent of the implementation. The clusters had three nodes, a period of 1 s and a real mosquitto, on a machine with a load of 90 to 320,
so nothing here measures time. The executable was that of 987df988.

## Faults

| Fault | How it showed | Outcome |
|---|---|---|
| Activating a file without credentials turned TLS and the password off | The manual says that credentials are never activated, so a user omits them. The gateways restored theirs only if the activated file had listed one, and otherwise connected anonymously in clear text | Fixed: they apply whenever the name and the address match. To remove them, edit the gateway's own file. A gateway whose own file is unreadable now refuses the activated ones, since it cannot know whether TLS is required |
| The error bar of three magnitudes in a resistive earth fault | See below | Passed on with its test; see [phase-voltages.md](phase-voltages.md) |
| A frozen verdict depends on the gateway | A meter that changed in every fifth snapshot froze, and one gateway restarted before the verdict. With alternating senders, the last 24 estimates alternated between leaving the value out and using it | Open, with an expected failure. The gateway sees a constant, and reads the stored verdicts only at its start |
| After an activation, an edit of a gateway's own point map is ignored, and only its log says so | Known | Open, with an expected failure |

**The earth fault.** The neutral of an isolated network moves along a circle that touches the phasors' circumcircle at the faulted phase. Near it, the
circumradius is ill-conditioned, but the reading kept the sensor's variance. With 60 sensors of 0.002 pu for each column:

| Faulted phase (pu) | 0 | 0.05 | 0.1 | 0.2 | 0.4 | 0.7 |
|---|---|---|---|---|---|---|
| RMS of the error, in published sigmas | 0.26 | 1.5 | 2.3 | 2.9 | 1.9 | 0.79 |
| Errors beyond 4 sigma | 0 | 1 | 4 | 7 | 2 | 0 |

The unit tests had no noise, so they could not show it.

**The ignored edit** is detectable: the own map is newer than the activation, and differs from it. But a restored cluster, a reinstalled machine and
`gridse up --telemetry` with an unchanged option meet that condition too. So it must be a warning, and a gateway's report has only `configuration_error`, which makes
the cluster unhealthy. The fix needs one more field in `TelemetryReport`.

## Behavior that the manual lacked

- A gateway that was paused during an activation used the old ratio for two snapshots after it resumed, although the other had used the new one. Replacing
  its pipeline at once would still leave the poll's second, and could disconnect both gateways together. Ranking its frames last would be the complete fix.
- An activation makes a switch whose messages are not retained unknown until its next report, because only held values pass to the new pipeline. The logged state stays.
- After a wrong `sign` of a status is corrected, the retained report has the time of the logged one. So the wrong state stays, with the warning `unordered`, until a release.

## Checks that held

| Check | Result |
|---|---|
| Three activations, with a kill of a gateway after 0.1 s, of a gateway and a coordinator after 0.3 s, and of a gateway after 1.8 s | Both gateways ended at the log's version, and an unretained held value survived all three |
| Five malformed or misspelled `password` lines | The value was in no message, log or stored file |
| mosquitto with TLS, reached as `broker.test` | Its own name connects; `wrong.test`, `*.test` and only its IP address do not. In the code, only a host that is an IP address can bypass the name check, and only with that address in the certificate |
| A named metric with an exponent, no-data codes and a half-hour time zone, activated | Right values. A no-data code, a missing, fractional or extreme exponent, and a repeated name ended the hold; a message without the metric did not |
| 70 rewritings of a point map with the new columns, as spreadsheets and editors save it | 46 read alike, 18 refused with the cause, 6 changed on purpose; none misread |
| Seven operations with one gateway paused and a coordinator killed, then an entry, the resumption, and activations of files and of a model | Each was logged once. The override stood, and its release logged the device's state |
| A directory of 0.3.0 with a report and a later entry; with and without times and retention | The log was unchanged, the switch unknown, and the next report was logged |
| A drifting voltmeter with resolutions of 0.1 to 100 V, polled in each or every fifth snapshot | No false frozen verdict in 5 × 1,500 snapshots |

Not tried: C37.118 sources during an activation, gateways on separate machines, and the hour that daylight saving repeats.

## Replaced tests

| Tests | Verdict |
|---|---|
| The table in [telemetry-activation.md](telemetry-activation.md#replaced-tests) | As strict, or tests of deleted inference. One case had no successor: a C37.118 row for a current sensor with a local angle. It is restored |
| `AsymmetricVoltageOmitsAbsentAndDeadPhases` | As strict: the same tolerance, for the documented line-to-line value |
| The reconciler's, the early reports' and the retained audit's unit tests | Their subjects are deleted; I compared their names, not each assertion. [switch-order.md](switch-order.md#what-was-given-up) lists what the audit's removal costs |
| Tests on real processes that the simulation replaced | I ran 15 of their cases unchanged. 14 pass. The other expects a report to end an entry, which is now an override |
| `test_gateway_that_missed_a_withdrawal_stops_holding_the_value` | Restored: the promise is unchanged, and it checks the merge of a withdrawal between real gateways |
| `InvalidSampleThatWasReceivedBeforeDoesNotEndAHold`, now inverted, and `may_lack_value_` in the random holds | Weaker, but documented: a retained withdrawal after a common outage ends an unretained value. A wrong value still fails the test |
| `ValueWithTheTimeOfItsLastChangeReturnsAfterAWithdrawal` lost one message | Justified: it equals the slow clock of `ValueDirectlyAfterALastWillWithoutATimeIsHeld` |
| The bridge's repetition now declares `time = "device"`; the dropped state now expects `state_timeout_s` | Both are stated conditions. The second is a real loss against 0.3.0, which fetched the state within a second |
