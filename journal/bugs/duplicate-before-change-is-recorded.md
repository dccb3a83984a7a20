# A restarted gateway applied the duplicate of a logged report

Found by black-box testing. A breaker sent `closed`, directly followed by a duplicate of its earlier `open`. The log ended with `open`.

An [earlier fix](gateway-reverts-older-report.md) took a report for a replay only if its successor was recorded before it arrived. The
question is whether the report itself was, so the log's recent reports now keep that time.

Test: `SwitchReconcilerTest.DuplicateThatArrivesBeforeTheNextChangeIsRecordedIsAReplay`. Cost: 8 bytes per remembered report.
