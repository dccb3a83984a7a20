# A cluster whose switch states were lost could not continue

Found during development. If a restored backup lacks an archive of the topology log, and also every checkpoint that covers it, no node can derive the switch states.
Later versions then have no estimates. Without another copy of the backup only a new cluster helped, because an activation retains the current states, and so waited too.

| Option | Verdict |
|---|---|
| Skip the lost versions, since `--allow-missing` has accepted them | Publishes a topology that nobody has confirmed, under versions whose network cannot be read |
| Let every activation start from its file in that state | Silently reverts acknowledged changes |
| Let the coordinators refuse an activation without a confirmation | One coordinator may have the states and record what its twin refuses |
| **An activation with `accept_loss` takes the file's states if the current ones are unknown** | Chosen |

An activation records its states, so no reader needs an earlier version afterwards. The gateway [refuses](cancelled-activation-replaces-model.md) one without the confirmation.

Switch telemetry still waited afterwards, at the first version that names a checkpoint after the gap. If that checkpoint is lost too, it now continues with the next one or with an activation.
The last case of `test_switch_telemetry_continues_from_the_current_states` fails without that.

Cost: a field in the gateway's request, and no stored format. The response has no `difference`. Readable changes after the gap are replaced too.

Tests: `test_activation_replaces_lost_changes_that_no_checkpoint_covers`, which replaces an expected failure that sent no confirmation,
`test_activation_without_confirmation_is_refused` and `test_accepted_loss_keeps_states_that_are_known`.
