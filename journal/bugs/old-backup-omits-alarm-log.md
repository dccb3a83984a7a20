# The backup command of 0.4.0 silently omitted the alarm log

An independent tester (operator-3) upgraded a cluster but not its backup machine. `create` and `verify` exited with 0, and the restored log gave 503.
The command refuses unknown fields, but skips the blobs of an unknown key, and no version had changed.

The checkpoint now has format 2, which every earlier command refuses, and its definition says when to raise it. Earlier backups still open.

Test: `CheckpointIsRefusedByRelease040`.
