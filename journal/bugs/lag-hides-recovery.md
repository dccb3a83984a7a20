# Under lag, a short recovery neither cleared an alarm nor restarted its delay

**Found** as a consequence of the [limit of the lag](exposures-delay-alarms.md).

**How it showed.** In the simulator, half of the recoveries of one snapshot were missed. So violations that had never lasted for `delay_ms` raised an alarm.

**Cause.** In all waiting snapshots but the newest, a value that was no violation counted as missing.

**Fix.** If all elements of an alarm seem recovered, the snapshot is evaluated again with the exposures of their feeders. The [cost](lag-clears-alarm.md) is measured with that of the joining elements.

**Tests.** `ShortRecoveryClearsUnderLag` and `ShortRecoveryRestartsTheDelayUnderLag`, which fail without the fix.

**Open.** An alarm that lost readings hold seems recovered in every snapshot. After a large loss of telemetry, each snapshot would thus need all exposures, and new violations would wait for up to 64 periods.
So such an alarm is checked again only in the newest snapshot (`EvaluationKeepsUpWhileLostReadingsHoldAlarms`). If its readings return, show a recovery and are lost again before that, it stays active.
`ShortReturnOfLostReadingsShowsARecoveryUnderLag` is the expected failure.

**Fixed in 0.4.0** by [kept causes](../kept-causes.md).
