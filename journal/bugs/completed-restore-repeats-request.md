# A request was applied twice after an intact copy had completed a restore

Found by black-box testing, and caused by [an earlier fix](lost-archive-blocks-changes.md). The log showed a `request_id` at version 102, and its repetition became version 523.

A coordinator never returned to the versions that it had skipped. The first fix kept one read pending for each skipped range. The restore did not wait for that read, so a request that was repeated
directly after the command was still applied twice.

A repeated restore now removes the versions that it has supplied from `gridse/omissions` before it returns. While there are lost versions, each append compares that key's revision, and a coordinator
that sees a new one rebuilds its index. So not even a paused coordinator can append on the old index. An outage of the stores also no longer gives 410 for those versions.

Cost: one comparison per append, only in a cluster with lost versions.

Test: `test_intact_copy_restores_the_request_ids`. It no longer waits for the coordinators, and fails with the first fix.
