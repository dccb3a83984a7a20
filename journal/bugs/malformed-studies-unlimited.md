# Malformed studies did not count toward their limit

**Found by** reading the code.

**How it showed.** A body of up to 1 MiB was parsed on the gateway's main thread, and any number of invalid ones got 400 instead of 429.

**Cause.** The handler parsed it before it returned a future, and the limit counts only pending futures.

**Fix.** The background task parses it. So a malformed request for an estimate that does not exist now gets that error first.

**Test.** `RouteLimitsTest.MalformedStudiesCountTowardTheLimit`.
