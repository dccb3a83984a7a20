# A complete gzipped request was dropped if its client disconnected

**Found by** a review as a lead, and reproduced by an independent tester.

**Symptom.** A source wrote a gzipped batch of 81 frames and closed its connection without reading the reply. Five of eight estimates lacked all of them. Without compression, none did.

**Cause.** Since [decompression is a task](gzip-on-the-main-thread.md), the session went on reading. The end of the stream closed it, which [cancels the task](gzip-queue.md).

**Fix.** The session does not read while its body is decompressed, so it sees the disconnection only after the handler has the request. The body still counts against the buffer limit.

**Test.** `HttpTest.HandlesACompressedBodyWhoseClientHasDisconnected`.

**Cost.** A disconnection no longer frees a queued body early.
