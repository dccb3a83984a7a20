# A revoked token stayed valid

Found by black-box testing. Ten seconds after a revocation both gateways still answered 200, and the status was
healthy, without a warning.

## Causes

1. `ConfigWatcher` compared only the modification time. `scp -p` keeps whole seconds, so both steps of a rotation could have the same.
2. It recorded that time before the load. A file that was unreadable once was never read again, because `chown` and `chmod` keep the time.
3. `gridse rotate token`, run as root, left a file of mode 0600 that the service's user could not read.
4. Nothing showed which tokens a gateway had.

## Fix

The watcher reads the file every second and compares its contents. A failure is logged once and repeated every second. The supervisor
likewise repeats a failed write of `cluster.json`. A private file keeps its owner if that user also owns the directory. Each gateway
reports a digest of its tokens to the other nodes, and the status warns of differences and of failed loads. No response has the digest.

| Option | Verdict |
|---|---|
| Also compare the size, inode and change time | Not built. It is one more guess about the copying tool, and the file has a few kilobytes |
| Keep the owner of every replaced file | Not built. In a shared directory, another user could create the file first and so receive the secret |
| A problem instead of a warning | Not built. Every rotation would make the cluster degraded during the copy, and fail scripts that check `healthy` |

Cost: one read of `cluster.toml` per gateway and second, on a disk thread.

Tests: `tests/system/cluster/test_token_reload.py`: `test_revocation_applies_although_the_modification_time_is_unchanged`,
`test_status_names_gateways_whose_tokens_differ` and `test_rotation_by_root_keeps_the_owner`.
