# A read's 429 stalled the next frame or change on its connection

Found by black-box testing. After a read got 429, a request of over 64 KiB on the same connection got 408 after 6 s. The same report's
leads note that even a small frame waited one second, which is past the input cutoff.

A connection was not parsed for one second after a 429. It paused reading at 16 KiB of input, and nothing resumed that for an incomplete body.

The server now resumes reading whenever the parser needs input. It also reads the next request's headers at once, and delays that request only
if it belongs to a quota that has refused this connection. So immediate retries are still bounded, and frames do not wait for readers.
Only resuming the read would have passed the reproduction script, and left the late frame. The fix has no cost.

Tests: `HttpTest.ReadsLargeBodyAfterThrottle` and `HttpTest.ThrottleDoesNotDelayRequestOfAnotherQuota`.
