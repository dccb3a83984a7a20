# The upgrade could revert an edited `data_directory` that has been in use

Found by black-box testing. A directory of 0.2.0 was copied to another disk, and its paths were edited to name the copy. The cluster published there.
The upgrade made the paths relative and was healthy on the outdated data: 10 of 14 estimates read differently, and the topology version fell from 9 to 6. A restart of 0.2.0 keeps them.

[The check of `cluster.json`](edit-before-copy.md) recognizes only an edit after the last run. `has_run_since_copy` then decides, and finds no run if each log is a prefix of the other directory's.
That holds if `logs` is a link to the copy's, or if the logs were truncated while the cluster was stopped. With other logs, the start is refused.

Fix: only a separate, nonempty log that the other continues proves that no run followed the copy. Cost: a copy without its logs is refused too, with the steps to take.

Test: `test_upgrade_keeps_edited_paths_that_have_been_in_use`.

[One rule of ownership](../data-directory-ownership.md) has since replaced this evidence.
