# Two equal blobs in one write blocked all switching

**Found by** a code review.

**How it showed.** With one store down, two requests with the same large update made every change get 503. A model with two equal sensor catalogs could not be activated.

**Cause.** A hint's key is its store, digest and part, but the parts were collected by blob index. etcd refuses a transaction that puts a key twice. The client
took that 400 for an outage and repeated it, and the simulator's etcd accepted it.

**Fix.** A write has one hint per store and digest. The client logs a transaction that etcd refuses as invalid, does not send it again, and does not count etcd as
unavailable. Its caller still learns of it only at the timeout: callers repeat at once, so an early answer would make a busy loop. The in-memory etcd throws for
a key that is written twice, for more than 128 operations and above 1.5 MiB, so any such transaction fails the test or the seed that makes it.

**Tests.** `HandoffTest.EqualBlobsInOneWriteShareTheirHint`, `EtcdClientTest.DoesNotRepeatATransactionThatIsRefusedAsInvalid`. **Cost.** None.
