# The watch left alarms active that had cleared

**Found by** black-box testing. 251 alarms cleared at once, and the last line of 51 said active.

**Cause.** The cluster keeps 200 cleared alarms. The command compared only the listed ones with its previous read.

**Fix.** It prints an active alarm that is no longer listed as `dropped`. No cost.

**Test.** `test_watch_reports_the_end_of_alarms_that_leave_the_list`.
