# A busy worker was evicted, which loaded the others

Found by a design review (review-10). Heartbeats come from the main thread, so 2 s of work there looked like a failure. If all workers were busy at once, the first to return got every feeder.

**Fix.** A silence that ends without a restart sets the timeout of all workers to twice its length, up to 8 s, whether or not the worker was evicted. The timeout halves after each minute without one.

The review proposed a backoff of readmissions, and no eviction while many workers are silent. The first keeps capacity away from a busy cluster. The second delays the recovery from every real failure of several machines.

**Tests.** `EvictionTest`. **Cost.** For up to two minutes after a pause, a dead worker's feeders run on their other twin alone for up to 8 s instead of 2. If both twins die, [the timeout is 2 s](pause-delays-replacement-of-twins.md).
