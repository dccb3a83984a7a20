# The calibration listed good sensors that only priors or the model contradicted

**Found by** black-box testing, and known for the lone meter (K7).

**How it showed.** The meter of a real overload, the transformer's flow sensor above 30 silent meters, and a lone voltage meter behind a bad joint were listed as `faulty_sensor`.
From then on they were ignored, and the values were up to 13 standard deviations off.

**Cause.** Any rejection in the mean estimate was a finding. Averaging removes noise, but a prior or the model is as wrong in the mean as in one snapshot.

**Fix.** A sensor that the pass reports as unproven is neither listed nor given a bias. An injection above its prior needs a probability of 0.99, which takes other readings that contradict it by about 4 σ.

Requiring 0.99 of every injection listed 92 of 117 detectable faults in eight networks from seed 731, against 101. Most of the difference were meters that read zero, which is no overload.

**Tests.** In `test_calibration_events.py`: `test_meter_of_an_overload_is_not_listed`, `test_flow_that_contradicts_the_priors_of_silent_meters_is_not_listed` and
`test_lone_meter_behind_a_bad_joint_is_neither_listed_nor_corrected`.

**Cost.** Fewer real faults are listed: 101 of those 117, against 106 in release 0.2.0.
