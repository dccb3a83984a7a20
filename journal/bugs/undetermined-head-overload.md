# An undetermined overload of a feeder's first cable raised no alarm

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** With one unmetered load of 1 kW, the first cable raised no alarm at 130%.

**Cause.** Only one of its ends had a published angle, so no flow was computed for the alarm rules either.

**Fix.** For the flows that depend on priors, all buses with a magnitude count as being in one frame.

**Test.** `UndeterminedLoadingOfAHeadLineRaisesAnAlarm`, which fails without the fix.
