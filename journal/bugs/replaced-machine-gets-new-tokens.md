# A replaced machine got the new tokens

Found by an independent tester, who followed the runbook for a lost machine: `reconfigure --replace`, then a rotation. The manual's `copy_site` sent the new `cluster.toml` to the old host too.

`reconfigure` left `site/machines/OLD`, and a rotation looked only for retired hosts that `cluster.toml` still lists. Both now delete each machine's directory that the file does not list.

Test: `test_replaced_machine_gets_no_new_token`. No cost.

## The deletion destroyed the nodes' data

A second tester ran the machines from their directories in `site`. `reconfigure --replace` then silently deleted their etcd data and blobs, and so did a rotation after a mistyped host in `cluster.toml`.
A directory that contains `data_directory` now stays. Its machine can read the site's tokens anyway. A symbolic link's target was never deleted.

Test: `test_node_data_in_the_directory_of_a_replaced_machine_is_kept`.
