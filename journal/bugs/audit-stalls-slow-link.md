# The audit of one large retained message stalled a slow link

Found by black-box testing; a regression from 0.2.0. With a switch in a retained document of 100 KB and a link of 512 kbit/s, 4 of 20 snapshots were skipped.

The [audit](drop-between-probes.md) limited its mean rate, but a message cannot be split, and live readings waited behind it for 1.6 s of every 5.

The probes measure that delay. After an answer that exceeds a batch and has delayed them, all such topics are skipped for 200 times the delay, which limits
them to 0.5% of the link's time. The first skipped topic is the next one. Small topics, and large ones on a fast link, keep their rate.

Options: never auditing large topics loses their states on a fast link too. A lower fixed rate only moves the link speed at which this starts.

Tests: `RetainedAuditTest.LargeMessageThatDelaysTheLinkPostponesOnlyLargeTopics` and `LargeTopicsShareASlowLinkEqually`. Cost: in the reproduction case, a drop is
found within 5 minutes instead of 5 s, and each audit can still cost one gateway the readings of a snapshot.

The unit tests of the fix fail with its lines reverted.
