# A poll whose answer missed the snapshot left its island without values

Found by `benchmarks/outstations.py` on a loaded machine: about one switching in six lost active powers in its snapshot.

A switching ends the holds of its island, and triggers a poll. The link's confirmation renews only a point's last record. If the poll's answer arrived after the snapshot's time,
it was that record, and applied only from its arrival. The record before it stayed ended.

A value that arrived after the snapshot now counts for it, as `held`, if it may have been current then, no other is left, and no switching has followed.
Confirming the earlier record instead would have paired values from before the switching with the topology after it.

Test: `OutstationTest.PollAfterASwitchingCountsForTheSnapshotThatItsAnswerMisses`.
