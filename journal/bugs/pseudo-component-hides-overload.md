# A pseudo Q took the weight of a measured P

**Found** by a black-box test as a regression of ca7e4c80. **Fixed.**

**How it showed.** A head sensor had a measured P and a pseudo Q, and the loads had pseudo values. A loading of 1.30 was published as 0.71, without an alarm.

**Cause.** A reading has one label, the least trusted of its components. So the measured P was tested as an assumption, and lost against other assumptions.

**Fix.** A pseudo flow is only tested in a feeder with a real reading of a flow, or of every load and generator. The reproduction script now publishes 1.30 and raises the alarm.

**Cost.** In any other feeder, a wrong pseudo flow keeps its weight, as in 0.2.0. In 322 of the reproduction's random networks with outdated pseudo flows, 18 now have a wrong value, against 5 before and 27 with 0.2.0.
39 are suspect (9 and 170), and 5 have a false overload (0 and 13).

**Second fix.** Any flow reading of the feeder enabled the test, even one of a small lateral. Now pseudo injections [widen](pseudo-loads-hide-overload.md) for a higher flow of any label, so only real readings refute it.
An outdated pseudo flow that is too high therefore keeps its weight against pseudo loads. Telling the two apart needs a label per component, which changes the stored readings.

**Test.** `test_pseudo_loads_do_not_outvote_a_flow_with_a_pseudo_component` fails without the first fix, and its case with another flow reading without the second.
