# Pseudo loads hide a measured overload

**Found** by a tester, estimator4-3. 0.2.0 has it too. **Open.**

**How it showed.** A good head sensor measured a loading of 1.33, and the loads had pseudo values. The sensor was rejected, and 0.61 was published without an alarm or a suspect zone.

**Cause.** Only the prior of an injection without a reading widens. A pseudo injection neither widens nor can be faulty.

**Attempt.** Pseudo injections widened like those priors. The sensor was then no longer rejected, but the tester's script published a loading of only 1.12, still without an alarm. The test got 1.9 instead of 0.9 MW, for a true 2.7. It was not kept.

**Test.** `test_pseudo_loads_do_not_outvote_a_measured_flow` is a strict expected failure.
