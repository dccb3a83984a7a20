# After an upgrade without `--retention`, the repeated option shortens an edited retention

Found by black-box testing. The first start of 0.3.0 had no `--retention`. At the next one, the service's unchanged option replaced the longer value in `cluster.toml`, and 8 of 8 estimates gave 410.

That first start writes [an empty `retention_option`](upgrade-reverts-retention.md), although the last option is still unknown. `select_retention` then takes any option for a new one.

Fix: only the creation of a cluster writes the empty file. Cost: none.

Test: `test_start_without_the_option_after_an_upgrade_protects_the_retention`.
