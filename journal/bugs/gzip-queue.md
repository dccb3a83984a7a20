# Queued gzip bodies had no memory limit, and viewers' bodies delayed switching

**Found by** an independent tester, after [decompression moved to a task](gzip-on-the-main-thread.md).

**Symptom.** A source sent 120 bodies that expand beyond the limit, and then 60 of 30 MB. The gateway's peak memory rose from 282 to 2,398 MB.
Behind 900 compressed studies, a compressed topology change took 1.1 to 1.4 s, and a plain one 40 ms. A snapshot freezes after 380 ms.

**Cause.** A complete body left the count of buffered bytes before its task ran, and the task owned it. An operator's task shared the background threads with the viewers'.

**Fix.** The session owns the body and counts it until it is decompressed, so a 429 or a disconnection frees it. An operator's body is decompressed on a compute thread, like a frame.
The same requests then gave a peak of 781 MB, and 15 to 18 ms.

**Test.** `HttpTest.BodyCountsAgainstBufferLimitUntilItIsDecompressed`. No test covers which roles use the compute threads.

**Cost.** None in time or format. Each running task still holds up to one body's limit of output.
