# A rolling restart ends holds that no switching has outdated

- **Found by** black-box testing.
- **Symptom.** A line opens and closes, a meter behind it retains a power with a time, and an unrelated load is disconnected. The power stays held
  until both gateways have restarted, and is then absent until the meter reports again. 0.2.0 keeps it.
- **Breaks** "The power of an unchanged load or generator" stays held (docs/telemetry.md).
- **Cause.** `Collector::handle_changes` evaluates a page of the log as one change, so the reclosing gets the time of the last change. This was an
  [accepted cost](hold-revived-by-restart.md) that the known issues omitted.
- **Two more causes.** A retained state that arrived before the log was compared with the network file, and passed for a transition. One without a
  time had its logged change evaluated again, together with all later ones.
- **Fix.** The log is evaluated by period. Reported transitions wait until it has been read. A state without a time only extends the recorded switchings.
- **Cost.** A start searches the network twice per period with a change within `hold_s`. Messages and frames are handled in between, and values are held afterwards.
- **Tests.** `test_rolling_restart_keeps_a_held_power_from_between_two_changes`, `RestartedHoldTest`.

The unit tests of the fix fail with its lines reverted.
