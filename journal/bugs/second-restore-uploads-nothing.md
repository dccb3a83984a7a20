# The restore of an intact copy reported success and uploaded nothing

A black-box test restored a corrupt backup with `--allow-missing`, and then an intact copy. That printed "Restored 0 blobs" and exited
with 0, while the estimate stayed unreadable. Repeating the corrupt one without the flag succeeded too.

A gateway refused blobs once the cluster had a log. To make a restore repeatable, the client ignored that 409, and then the equal checkpoint was accepted.

Each upload now names the digest of its checkpoint, and a cluster that was restored from that checkpoint accepts it. The client ignores no error.
Blobs are immutable and addressed by content, so an upload cannot change an answer.

Cost: repeating a complete restore uploads everything again. A gateway of 0.2.0 does not know the parameter, so `restore` of 0.3.0 needs a cluster of 0.3.0.

Test: `test_restore_of_an_intact_copy_adds_the_missing_blobs`.
