# Two skips made every area shed feeders

Found by a design review (review-9), and in the runs at 4 million buses, where 18 estimates had stale zones on idle machines. J39 is its second half.

**Cause.** One fraction covered all areas. Any one worker that was busy for 700 ms made the tree's time count as load. While shedding, no factor was pushed, nothing speculated and the cutoffs
could not move back, so the next snapshot was late too. Shedding also ended after 30 snapshots by admitting everything, which cost a lasting overload two of 32.

**Fix.** Each area measures its own waits for passes and shards (`area/load_meter.h`), and reports them only if they are long or it sheds. The commit record has one state per overloaded area.
Only ranges with a shed area push no factor. A probe in doubling steps replaces the test of the full load. [overload.md](../overload.md#one-fraction-per-area) has the options.

**Tests.** `AreaLoadsTest`, `OverloadIsolationTest`, `NodeOverloadTest`, `LoadSheddingTest.ProbesOfALastingOverloadCostNoSnapshot`.

**Cost.** New fields in the commit record, about 25 bytes per overloaded area. An area's overloaded gateways get no backpressure from shedding.

**A fault of this fix,** which an independent tester found by reading: an area's count of absent streams still read the global fraction, which is 0 with several areas. Gateways drop the frames of shed feeders,
so their streams could become silent. It now reads the area's fraction. That was not reproduced, and only the rule itself has a test, `StreamMonitorTest.ShedStreamBecomesSilentOnlyIfItHasNeverDelivered`.
