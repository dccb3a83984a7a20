# The machine-fault test failed in the check `weights`

**Found by** an independent run with nftables, without which the test was skipped: "17 buses have a wider sigma than any reading's error explains; ID 661225693 has 1.21 times the limit", in 4 of 5 runs of f6a69a79. It repeated here in 2 of 2.

**Cause.** The check was wrong. In that snapshot, a section of 19 buses has no reading of its 19 loads, and its only flow sensor is within its noise of zero. An outage anywhere in the section reads the same, so the estimator gave all 19 an outage's σ of 0.234 pu.
The checker allowed that σ only beyond the sensor, at 2 buses, and compared the other 17 with the shift that two unrelated rejected flows could cause.

**Fix.** The [replacement of that rule](../changed-tests.md#changes-from-030-to-f6a69a79), which a second reader checked, allows a subtree with a zero flow only if no trusted reading in it shows a supply. On the failing record it covers all 19.
The test command now installs nftables, iproute2 and e2fsprogs, so the test runs wherever it has root and namespaces.
