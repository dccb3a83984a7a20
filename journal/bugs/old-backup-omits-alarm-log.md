# The backup command of 0.4.0 silently omitted the alarm log

An independent tester (operator-3) upgraded a cluster but not its backup machine. `create` and `verify` exited with 0, and the restored log gave 503.
The command refuses unknown fields, but skips the blobs of an unknown key, and no version had changed.

The checkpoint now has format 2, which every earlier command refuses, and its definition says when to raise it. Earlier backups still open.

Test: `CheckpointIsRefusedByRelease040`.

## The new command converted the backups of 0.4.0

A second tester updated the backup of a 0.4.0 cluster with the new command, as happens if the backup machine is upgraded first. It rewrote both checkpoint files as format 2, so 0.4.0 could
no longer verify or restore its own backup. The files now keep the format that the cluster sent. Test: `CheckpointKeepsTheFormatVersionOfItsCluster`.
