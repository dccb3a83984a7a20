# A frame that only a failed gateway had kept a switched feeder stale

Found by reading the code. Two gateways had different frames of a stream, the one with the preferred frame failed, and a switch changed the feeder's plan. Its new pass
used the other frame, and was never selected.

Only the smallest frame that occurs in any factor was eligible, also in those of outdated plans. Now only the factors of the snapshot's topology version count.
One frame per stream is eligible at any time, as before. If an unchanged feeder shares the stream and has used the lost frame, the switched one is still stale,
since an estimate must not mix the two. The fix has no cost.

Test: `IncompleteInputsTest.SwitchUsesTheRemainingFrameOfAConflict`.
