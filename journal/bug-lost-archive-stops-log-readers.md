# A lost archive of the topology log stopped switch telemetry and `gridse replay`

Left open by the developer of [an earlier fix](bug-lost-archive-blocks-changes.md). Both read the log from its start, and repeated the failed read for ever.

They could not tell a lost archive from an outage. After a failed read, a gateway now consults `gridse/omissions`. A page ends before such an archive, and one that starts in it gives 410.
The replayer then takes the states of the newest network. Switch telemetry takes those of the first version after the gap whose checkpoint covers it, so that all gateways derive the same request IDs.

Cost: who set a state in the gap is unknown, so a device's report overrides it. A failed read costs one more read of etcd. Without a checkpoint after the gap, or if the gap has the activation of a current model other than the first, telemetry still waits for another copy.

Open: the console stays at "Loading the network" if the gap has the current model's activation, whose record it reads first. The later records have the model's references,
but not the activation's time and author. `test_console_can_read_the_current_model` is expected to fail.

Tests: `test_replay_starts_from_the_current_states`, `test_switch_telemetry_continues_from_the_current_states`.
