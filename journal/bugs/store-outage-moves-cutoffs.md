# An outage of the stores cost the next snapshot its late frames

Suspected during black-box testing. With two stores full and one stream missing, each attempt started at the input cutoff and was interrupted. Those counted
as slow attempts, so after the outage frames were awaited only until about 580 ms.

An attempt that is interrupted while the manifests' stores lack a majority no longer counts. The fix has no cost.

Test: `StreamTimingTest.OutageOfTheStoresCostsTheNextSnapshotNoLateFrame`. A first version without the missing stream passed without the fix.
