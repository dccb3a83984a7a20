# A lost archive of the topology log stopped switch telemetry and `gridse replay`

Left open by [an earlier fix](lost-archive-blocks-changes.md). Both read the log from its start, and repeated the failed read for ever.

They could not tell a lost archive from an outage. After a failed read, a gateway now consults `gridse/omissions`. A page ends before such an archive, and one that starts in it gives 410.
The replayer then takes the states of the newest network. Switch telemetry takes those of the first version after the gap whose checkpoint covers it, so that all gateways derive the same request IDs.

Cost: who set a state in the gap is unknown, so a device's report overrides it. A failed read costs one more read of etcd.

## A lost activation

The console stayed at "Loading the network" if the gap had the current model's activation, as the first archive usually does. The list of models, each bus history and switch telemetry waited too.

Every later record has the references of its model, so the list of activations derives the lost one from such a record, without its time and author, and ends there. Continuing before the gap was rejected:
a model inside it would be missing, and `model rollback` would select the wrong one. The console starts from the file's states and the newest network.
Telemetry had searched only one page for a checkpoint. It now searches up to the head, and adopts the model of the version that it finds.

A gateway that has met a lost version asks etcd before each further read of the log, because every attempt waited 3 s for the stores. That costs one barrier per read, in such a cluster only.

## No checkpoint after the gap

Then no blob has the switch states, and nothing can derive them. Planning without the lost changes would publish estimates of a wrong topology as healthy, so the coordinators and telemetry wait for another copy.
The status now names that cause, and [an operator can replace the states](lost-states-block-activation.md).

Tests: `test_console_loads_without_the_first_archive`, `test_current_model_and_its_bus_history_are_readable`, `test_status_names_lost_changes_that_no_checkpoint_covers`,
`test_replay_starts_from_the_current_states`, `test_switch_telemetry_continues_from_the_current_states`.
