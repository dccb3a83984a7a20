# At a short period, backups and repairs were slower than the cluster

Found by black-box testing: at a period of 150 ms or less, each `backup create` took longer than the one before.

A store starts a background read once no snapshot has been written for 150 ms. At such a period that never happens, so each batch
waited for its limit of 700 ms. Repairs use the same reads, which probably explains another test's slow repair at 100 ms.

The delay is now at most a quarter of the period. Several batches in flight would only have moved the period at which it fails.
Nothing changes from a period of 600 ms on.

Test: `BackgroundReadsDoNotWaitForTheirLimitAtAShortPeriod` in `tests/unit/protocol/store/store_test.cpp`.
