# Malformed studies did not count toward their limit

**Found by** reading the code.

**How it showed.** A body of up to 1 MiB was parsed on the gateway's main thread, and any number of invalid ones got 400 instead of 429.

**Cause.** The handler parsed it before it returned a future, and the limit counts only pending futures.

**Fix.** A background task parses it, before the estimate is read. The first fix parsed it in the study's own task, so a malformed request for an unknown estimate got 404; `test_invalid_requests_cost_no_snapshot` found that.

**Test.** `RouteLimitsTest.MalformedStudiesCountTowardTheLimit`.
