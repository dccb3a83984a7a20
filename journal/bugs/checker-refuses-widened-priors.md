# The checker refused priors that the readings had rightly widened

**Found by** a run of the fault tests on a loaded machine. `test_power_loss_with_one_dead_server_if_disks_are_never_restored` failed once with
"feeders doubt many readings that nothing contradicts".

**How it showed.** The first estimate after the power loss had one stream of ten, and its version lacked the opening of a tie. Four voltages then contradicted
the priors of 23 appliances without a reading, which widened as docs/estimator.md says. Each zone's largest error was within about 2.6 σ. Release 0.2.0 rejects
those four good sensors instead, is 0.033 pu off, and marks the feeder suspect.

**Cause.** The checker takes the distance between an injection's reading and its prior as the support of a larger variance. Without a reading that distance is 0,
so no widened prior could ever have support, and the ninth in a feeder was a violation. The estimator was right, and the check was wrong.

**Fix.** The widened priors of a feeder have support if the χ² of their buses' documented rows, at the solution, add up to over 9. Priors that nothing contradicts count as before.
Testing each bus alone does not work: n priors that share an error of 4 σ are each only 4 / √n σ off.

An independent review agreed that the old check was wrong, but showed that one contradicted prior then excused any widening of the others, even by 10,000.
So each variance is also bounded by the documented rule: four times the prior's own error times the sum of the errors. A planted factor of 1.1 still passes beside one contradicted prior, and one of 10 where all are contradicted.

**Test.** `test_priors_may_widen_only_if_readings_contradict_them` in `test_reference_comparison.py`. Its last case fails without the fix. Each plants
a widening, which is still reported. The failed record's estimate passes now.

**What remains.** 1,500 offline variants of the fault tests' snapshots, with up to nine missing streams, stale feeders and late changes, gave four other failures.
All are the known error of one pass (`test_estimator_limits.py`), at 1.05 to 3.4 times the limit, with two or more streams missing. The one with two had lost a substation's RTU.
A fault test can meet such a snapshot by chance.
