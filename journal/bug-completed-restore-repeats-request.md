# A request was applied twice after an intact copy had completed a restore

Found by a tester, operator7-3, and caused by [an earlier fix](bug-lost-archive-blocks-changes.md). The log showed a `request_id` at version 102, and its repetition became version 523.

A coordinator never returned to the versions that it had skipped. It now keeps one read pending for each skipped range in its window, and rebuilds the index when one succeeds.

Cost: one repeated read of an absent blob per lost archive and coordinator, until the window has passed it. The restore does not wait for that read, so the IDs are recognized one retry after the archive is stored.
A request that was repeated directly after the command had exited was still applied twice.

Test: `test_intact_copy_restores_the_request_ids`.
