# An outdated `on_change` value was confirmed without limit after a pause

Found by black-box testing. The broker dropped the change while one gateway was paused. Its heartbeats confirmed the old
value 50 s later.

Nothing marked the source as interrupted.

The gap is now detected ([bugs/broker-drops-unnoticed.md](broker-drops-unnoticed.md)). Ending every hold at a gap would defeat
holds when the broker is down, so the value ages out, or yields to the other gateway
([bugs/outdated-held-value-wins.md](outdated-held-value-wins.md)).

Test: `LinkMonitorTest.LargeBacklogIsAGapOnlyAfterASilence` and `CollectorTest.TopicConfirmsAnOnChangeValueUntilAMessageMayBeLost`.
Cost: none.
