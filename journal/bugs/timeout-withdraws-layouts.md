# One read that timed out withdrew the layouts of all areas

Recorded by the project as K29. At 4 million buses, with at most one store down, the coordinators twice planned every layout again, and
published nothing for 18 s. A timeout was the suspect.

A simulator test confirmed it. One worker whose reads of blobs are lost made the coordinators clear the list of layouts each time that
its read timed out. `get_blobs` returns no content both for a timeout and for "not found" from a majority, and its two callers reported
every empty result.

The read operation now sends the report itself, since only it knows the stores' answers, and only for the blobs that a majority lacks.
The callers' reporting code is deleted. A third result value was the alternative; every caller would have had to handle it.

A real loss still withdraws all layouts. That takes a lost disk, a missed write and a failed store together. The fix has no cost.

Test: `StoreOutageTest.ReadThatTimesOutWithdrawsNoLayout`.
