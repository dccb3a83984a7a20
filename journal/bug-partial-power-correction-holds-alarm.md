# Open: an activation that raises only some specified powers holds an alarm

**Found by** a tester, core10-4. It is the remainder of [that fix](bug-activation-holds-alarm.md). Release 0.2.0 clears the alarm.

**How it showed.** During an undervoltage in a half-metered feeder, an activation tripled the specified powers of the unmetered loads. The alarm stayed active after the supply had recovered, although no reading was lost.
If all specified powers were tripled, it cleared.

**Cause.** The stored load ratio and exposures refer to the earlier nominal powers. `convert_to_nominal_powers` converts them only if all of those scale alike.

**Test, expected to fail.** `test_alarm_clears_after_an_activation_has_corrected_specified_powers`.
