# A replaced machine got the new tokens

Found by an independent tester, who followed the runbook for a lost machine: `reconfigure --replace`, then a rotation. The manual's `copy_site` sent the new `cluster.toml` to the old host too.

`reconfigure` left `site/machines/OLD`, and a rotation looked only for retired hosts that `cluster.toml` still lists. Both now delete each machine's directory that the file does not list.

Test: `test_replaced_machine_gets_no_new_token`. No cost.
