# An overload from a wrong tap of parallel transformers cleared when their sensors stopped

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** A tap that was two steps from the reported one kept a transformer at 122%. Without the flow sensors and the voltmeter, the estimate shared the load equally, and the alarm cleared.
A random test showed the same for parallel lines of which one is open or has a wrong impedance.

**Cause.** [Lost deviations](wrong-tap-clears-alarm.md) counted only for voltages, because an impedance's error shrinks with the load, and only from 0.005 pu.

**Fix.** They count for loadings too. A transformer's is constant, and a line's is stored as an impedance. One is also stored if it would drive 5% of a capacity around a loop.

| What failed on the way | Wrong clears in 60 seeds |
|---|---|
| The line's error at the present current, with the model's impedance in the derivative | 18, with an open parallel line |
| 5% of the line's own capacity, which omits the stronger line of a loop | 7 |
| A reading in doubt with only its squared residual as its variance, which halved the exposure | 1 |

**Tests.** `test_overload_from_a_wrong_parallel_tap_outlasts_its_flow_sensors` and `ModelErrorTest`. They fail without the fix.
