# Rotations gave new secrets to a removed machine

Found by black-box testing. After `drain --lost`, the lost machine's directory in the site got the new token and a certificate of the new
authority, and the manual's loop copies every directory. Deleting the directory made rotations fail. The hosts came from `cluster.toml`, which keeps removed nodes.

| Option | Verdict |
|---|---|
| `drain` edits the site | It needs only a `cluster.json`, and may be interrupted or be an HTTP request |
| Delete the hosts that the status omits | A gateway that lags omits a machine that was just added |
| **Delete the hosts whose nodes the membership record lists as removed** | Chosen. Removal is final, so an old answer is safe |

A rotation must work without a cluster, so it only warns if it gets no answer, and it skips a host without a directory.

Test: `test_rotations_omit_removed_machines`. Cost: up to 5 s per gateway while the cluster is down, if any host has only workers and stores.
