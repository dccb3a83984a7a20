# An activation timed out at a long period

**Found by** a code review.

**How it showed.** At a period of 15 minutes, `POST /v1/models` got 503 after 120 s on a healthy cluster.

**Cause.** An activation waited for the next commit, so that the other nodes have most of a period to load the model.

**Fix.** It also proceeds if the next snapshot is at least the transfer timeout of a model away, 30 s. That is the purpose of the wait itself. The report proposed to wait for
at most 10 s, which at a period of 20 s could start a model just before its first snapshot.

**Test.** `LongPeriodTest.ActivationDoesNotWaitForTheNextSnapshot`. **Cost.** None.
