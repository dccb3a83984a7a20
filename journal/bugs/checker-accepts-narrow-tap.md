# The checker accepted an unmeasured tap without its variance

**Found** with the first planted error of a tap's variance.

**Cause.** The checker took the nearer of a tap's two documented variances. So half the variance of a tap that nothing measures passed for that of a confirmed one.

**Fix.** A tap whose listed fault probability is still the prior one must have the larger variance.

**Test.** `test_checker_reports_a_wrong_variance_of_unmeasured_taps` plants six errors. That with a factor of 0.5 failed without the fix.

**Second reading.** Stricter: it only removes one of two accepted variances.
