# A moved directory of `gridse up` lost its telemetry if its data was on a linked disk

Suspected during black-box testing. `--telemetry` stored the path of its copy with the links resolved, such as `../disk/telemetry/telemetry.toml`. That is wrong after a move to another depth.

The path is now that of the `data_directory` as written. The fix costs nothing. A path that was stored earlier is corrected by passing `--telemetry` again.

Test: `test_telemetry_on_a_linked_disk_follows_a_move`.
