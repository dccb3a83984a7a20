# GridseStoreCorruption missed a store that returned with damage

Found by black-box testing. There were two causes.

A store finds a truncated segment before its first scrape. After more than an hour of downtime the window held no earlier sample, so `increase`
was 0. The rule now also fires for a positive count that had no sample an hour ago. `count > 0` alone would fire until the next restart.

The index of a deleted log was removed silently. It now counts as a lost file when the store starts. Expiry renames the index before the log, so
a crash cannot cause a false report. A segment without any of its files is repaired, but not counted: it looks like one that has expired.

Tests: the second in `packaging/prometheus/alerts_test.yml`, and `CountsALogThatWasDeletedWhileStoppedOnce` in `tests/unit/storage/blob_disk_test.cpp`.
Cost: while the count is positive, a gap in the scrapes repeats the alert an hour later.
