# The first start after an upgrade reverted a longer retention

Left open by [an earlier fix](service-restart-reverts-retention.md), and shown by a black-box test: 15 of 20 estimates gave 410.

0.2.0 recorded no `retention_option`, so the service's `--retention` counted as a new decision. Every start now leaves that file, empty if there was no option.
Without the file the last option is unknown, and the present one counts as its repetition.

Cost: shortening the retention at that start needs an edit of `cluster.toml`, as the log says.

Test: `test_first_start_after_an_upgrade_does_not_shorten_the_retention`.
