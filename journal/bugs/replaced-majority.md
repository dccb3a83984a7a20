# After the replacement of two of three machines, etcd never regained a quorum

An independent tester (assumptions-1) followed the runbook and ran the printed `continue-without`. The survivor kept dialing the old hosts, and the new members found no ID under their URLs.
A member's URL changed only through a Raft proposal, which needs a quorum.

Each node now compares the URLs in its log and snapshots with `cluster.toml` at its start, by the members' names, and rewrites those that differ. That replaces the rewrite from `http://` to `https://`, which was its special case.

Test: `test_only_survivor_continues_with_replacements_on_other_hosts`.
