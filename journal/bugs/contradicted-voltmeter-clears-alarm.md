# A voltmeter that the violation had contradicted cleared its alarm

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** A wrong tap of a substation transformer kept a feeder at 0.93 pu. The alarm cleared when the 20 kV voltmeters stopped.

**Cause.** The estimator doubted the lone 110 kV voltmeter instead of the tap, and no deviation recorded that.

**Fix.** The residual of a contradicted voltmeter at a transformer is a deviation, until a later violation agrees with it. Applied to all voltmeters, that held one alarm in 600 seeds of `HeldValueTest`.

**Test.** `VoltmeterThatTheViolationContradictedDoesNotClear`, which fails without the fix.
