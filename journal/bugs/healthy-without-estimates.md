# The status was healthy while nothing was published

**Found by** a black-box test, whose input kept compute threads in an endless loop. The estimator was fixed, but any other stuck thread would have been as invisible.

**Cause.** The status judged only nodes, and their main threads still answered. It did not look at the outcomes.

**Fix.** After 10 s without an estimate, the skip of a snapshot that had frames is a problem, whatever its cause. Stuck gateways announce no frame, which looks like idle sources, so each node
also reports the age of its oldest compute task. One above 10 s is a problem while nothing is published. Otherwise it is a warning, since a very large network's planning takes that long.

**Cost.** Such a planning makes a cluster without sources unhealthy until it ends.

**Tests.** `StallStatusTest`; both fail with the checks disabled.

It judged only the log's head, which was [a further bug](frameless-snapshot-hides-skips.md).
