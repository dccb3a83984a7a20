# A reused request ID with another time got 200

**Found by** black-box testing.

**How it showed.** "Open", "close", and "open" again with the first ID and a later `effective_time_ms`: 200 with the first record, and the line stayed closed.

**Cause.** The comparison of a request with its record omitted `effective_time_ms`.

**Fix.** `find_request_difference` compares it, presence included, and the 409 names the member that differs. The telemetry's requests
are not affected, because their ID contains their time.

**Test.** `ChangeRequestsTest.RequestIdWithAnotherEffectiveTimeIsAConflict`.

**Cost.** A client that computes a new time for each repetition now gets 409.
