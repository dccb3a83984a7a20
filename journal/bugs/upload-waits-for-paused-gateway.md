# An upload waited for a paused gateway, and a report for the years since 1970

**Found by** an independent tester.

**How it showed.** `gridse profiles upload` did not return while the first gateway was paused. `gridse-report --from 0` took over a minute for three buses.

**Cause.** An upload is not hedged for 600 s, or 120 s in Python. The report requested every window of its range.

**Fix.** A hedged `GET` first selects a gateway that responds. The report skips the time before the cluster's start if one request shows it empty.

**Test.** `test_upload_passes_over_a_paused_gateway` and `test_range_from_1970_takes_no_request_per_window`.

**Cost.** One or two small requests. A gateway that pauses during the upload still costs the timeout.
