# The audit missed a dropped state that equalled an old live message

Found by black-box testing. Without times, `open` arrived live, `closed` was dropped and fetched, and 15 s later `open` was dropped. The log stayed
closed, and the state counted as known.

`RetainedAudit` accepts the last live payload because a broker may retain it late. It kept that payload until the next live message.

It now forgets the payload once the broker has retained it, or a fetch has delivered the retained message.

Test: `RetainedAuditTest.ReturnToTheLastLivePayloadAfterAFetchIsAGap`. Cost: a broker that retains a message only after answering a later fetch causes one more gap.

The unit tests of the fix fail with its lines reverted.
