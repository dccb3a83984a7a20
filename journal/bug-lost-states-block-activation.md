# A cluster whose switch states are lost cannot continue (open)

Found by a developer. If a restored backup lacks an archive of the topology log, and also every checkpoint that covers it, no node can derive the switch states.
Later versions then have no estimates, and switch telemetry waits. The status names the cause, and restoring another copy of the backup ends it.

Without such a copy, only a new cluster helps. An activation should be the way out, but it retains the current states, so it waits too. Starting from the file's states instead would
silently revert acknowledged changes, so that needs an operator's confirmation. No fix was tried.

Expected failure: `test_activation_replaces_lost_changes_that_no_checkpoint_covers`.
