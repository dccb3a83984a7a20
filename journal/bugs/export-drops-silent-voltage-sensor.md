# An exported case lacked its silent voltage sensors

**Found by** black-box testing, in one of about 700 cases.

**How it showed.** A bus was published with a standard deviation of 0.0077 pu, and recomputed with 0.0106.

**Cause.** The export kept only the silent power sensors. A silent voltage sensor has a row too, and removing it changed the result of one pass. The step at which it does so was not traced.

**Fix.** It stays, with an infinite sigma. power-grid-model gives the same results with it, by both methods, also beside a phasor on the same bus. A current sensor with an infinite sigma makes
its results NaN, so silent ones are still omitted. No case is known in which that changes an estimate.

**Test.** `CaseExportTest.KeepsTheSwitchedStatesAndTheSilentSensors`. **Cost.** None.
