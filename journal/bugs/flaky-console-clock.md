# The console's test of silent gateways failed on a loaded core

**Found by** repeated runs of the console's tests. `test_silent_gateways_are_reported_within_two_periods` saw "Delayed" instead of "Service lost".

**Cause.** The test stopped the page's clock before it loaded the page, while the cluster went on. After a slow load, two periods on that clock ended less than two periods
after the gateways' pause, and the newest decision was not overdue yet. The console was right.

**Fix.** The clock runs until the gateways are paused, and stops two periods later. The limit is unchanged.
