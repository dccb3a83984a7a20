# The checker rejected the variance of doubted taps

A fault run failed once: "the median branch has 7.6 times its documented standard deviation". Only two buses of that estimate were fresh, so the median was over three branches.
Two were parallel transformers, and a change of one tap was too late for the snapshot. The flows showed that one tap was wrong but not which, so both stayed in doubt, as
[documented](../../docs/estimator.md), with 0.5 and 0.6 squared steps of variance. The checker did not model that doubt, and relied on the median to ignore it. Kept causes and the load prior had no part in it.

Now a tap may have up to one squared step of further variance, in the real component only, if the reference's residual contradicts it or a parallel tap by a χ² of 9. No tolerance changed.
That snapshot passes, and six near it keep their margins. Test: `test_doubted_parallel_taps_may_have_one_step_of_further_variance`.

**Open:** with the starting tolerances, that test's network still fails the check, with a median of 1.66. Its taps are in doubt (fault probabilities 0.24 and 0.02) at a smaller χ².
That can show only where doubted taps are at least half of the checked branches.
