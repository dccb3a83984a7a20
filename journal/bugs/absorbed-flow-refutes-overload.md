# An overload behind frozen meters was hidden by a second rejection

**Found by** the property test, `events.py`, seed 12893: 0.988 ± 0.0015 pu for 0.924.

**Cause.** The village's flow sensor was rejected. The feeder's head flow fitted the estimate, and so refuted the overload. But it fitted only because a good load meter elsewhere had been rejected too, and had taken the power.

**Fix.** A flow above refutes the alternative only if its error exceeds those of the rejected injections in between.

**Test.** `test_flow_that_another_rejection_has_absorbed_refutes_no_overload`. **Cost.** Wider error bars behind a faulty flow sensor, if its feeder also has a large faulty load meter.
