# Meter files that release 0.4.0 accepted were refused as overlaps

**Found by** an independent tester.

**How it showed.** Hourly rows at 08:00:01 and 08:59:59 refused the file. So did rows at 01:30 and 02:30 from a meter without daylight saving, on the day that skips 02:00.

**Cause.** The new check across the end of an hour saw a start truncated to 08:59. The intervals before and in the skipped hour both continued at 03:00.

**Fix.** A start is rounded to the nearest minute. An interval of the skipped hour continues in the next hour's second set of slots.

**Test.** `RoundsAStartToTheNearestMinute` and `AcceptsUnalignedIntervalsThroughTheHourThatDaylightSavingSkips`.

**Cost.** None.
