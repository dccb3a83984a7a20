# A repeated profile upload with another interval got 200

**Found by** an independent tester (core-3).

**How it showed.** An upload with the same `request_id` and file, but another `interval_minutes`, changed nothing and got 200.

**Cause.** Only the file's digest identified the request.

**Fix.** The digest also covers the interval and the time zone.

**Test.** `LoadProfileApiTest.RepeatedRequestIdWithAnotherIntervalIsAConflict`.

**Cost.** An upload that is repeated across the upgrade gets 409.
