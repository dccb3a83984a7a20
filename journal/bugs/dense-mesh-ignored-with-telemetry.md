# `--ignore-telemetry` ignored a dense mesh

Suspected from the code. The manual defines `nodes_healthy` as no problem other than lost telemetry, but [a refused mesh](switching-into-dense-mesh.md) was added to the problems after that field was computed.
`gridse status --ignore-telemetry` exited with 0 while a feeder had no estimate. It now counts, as load shedding does.

Cost: a scripted rolling restart stops until the mesh is opened.

Test: `test_status_names_a_mesh_that_switching_has_made_too_dense` has a further check, which failed before.
