# A viewer's gzip body was decompressed on the main thread

**Found by** a review of the request limits.

**Symptom.** A kilobyte of gzip can expand to a megabyte, so a viewer could delay frames at almost no cost. Compressed frames used the main thread too.

**Cause.** The HTTP parser decompressed each chunk as it arrived.

**Fix.** The server collects the compressed body, and one task decompresses it: on a compute thread for a frame, else on a background thread. The task of a closed connection does nothing.

**Test.** `HttpTest.DecompressesABodyInATaskWhileItServesOtherRequests`.

**Cost.** An invalid or oversized body is refused after its upload instead of during it.
