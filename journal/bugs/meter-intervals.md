# Meter files: order, overlaps, units and missing readings

**Found by** an independent tester.

**How it showed.** Two files with halves of one hour gave 100 or 300 kW by their order (workflow-13). Wh and register totals were accepted (reported-13). `null` or a repeated row refused a file (reported-17). Overlaps across an hour's end passed, adjacent intervals of unequal length were refused, and a future time passed in an hour that daylight saving skips.

**Cause.** Only each hour's summary was stored, and a mask of minutes wrapped within the hour. Nothing compared a power with the network.

**Fix.** The days store their intervals, split at the hours, and an upload replaces the minutes that it covers. A mask with the summary was rejected, because it cannot remove a wrong interval from a mean. A power beyond both the supply's rating and the specified power refuses the file. The specified power alone would refuse the files that correct it.

**Test.** `meter_file_test.cpp`.

**Cost.** Each day has a second blob, `MeteredIntervals`; an hour of release 0.4.0 is one interval. A day of 15-minute data for 40,252 meters adds 25 to 41 MB to a store instead of 17 to 26. On saturated cores its first upload took 33 s, against 35 s before, in one run each. Wh still pass where no branch has a rating (K541).
