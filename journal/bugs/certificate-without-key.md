# A certificate without its key stopped the consensus nodes

Found by black-box testing. During a slow copy of a rotation, a consensus node exited as soon as it made a new etcd client, and could not
start again. With another machine rebooting, etcd had no quorum.

A running client keeps its last valid files, but a new one has none. Sharing the last valid state between a process's clients was the obvious
fix, and would not have been enough: etcd itself reads both files for each connection, so it would have refused the returning member.

Each node now copies the three files into memory whenever they are valid together, and etcd and its clients use that copy. The bytes
that are checked are the bytes that are copied, since the key can also arrive first.

Cost: a node reads three small files five times a second, and etcd gets a new certificate up to 200 ms later. A machine that restarts
with such files still waits for the rest of them.

Test: `test_member_rejoins_while_the_others_have_a_certificate_without_its_key` in `tests/system/cluster/test_machine_files.py`.
