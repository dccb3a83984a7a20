# The manual said that a restored cluster expires nothing before its first publication

A black-box test restored into a cluster with a shorter retention, and 14 of 21 estimates expired without a frame. 0.2.0 does the same.

The skip that covers the outage applies the retention. That is intended: full stores publish nothing until expiry has freed space
(`SkipAppliesAShorterRetentionAndExpiresNothingElse`). Only the manual is corrected.
