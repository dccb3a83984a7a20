# `gridse reconfigure` could revive a deleted token

After [the aggregates' settings](aggregate-settings-revert.md), each key of `cluster.toml` was checked for what a copy of the site's file or a repeated option can undo.

| Setting | Protection |
|---|---|
| `retention`, `aggregate_retention`, `aggregate_interval` | Recorded in etcd. `gridse up` ignores a repeated option that keeps less |
| Telemetry files | Activated ones are in the log. `rotate` and now `reconfigure` refuse to replace others |
| Tokens | `rotate` and now `reconfigure` refuse if a gateway's differ from the site's. A disk replacement still revives one that was deleted only on the machines, with a warning (K200) |
| `disks_never_restored` | New: both commands refuse if only the site has it, and the status warns if the members differ |
| `tolerated_failures`, sites | A difference between nodes is a problem, and `reconfigure` changes the site's file |
| Certificates and authorities | Only the site issues them |
| `period_ms`, `area_size`, `network`, `await_restore` | They apply only to a new cluster, or a change is refused |
| `round_trip_ms`, `cutoffs_ms`, `pin_threads`, paths | They delete and reinterpret nothing |

For K200, the gateways could record each token that disappears from their file as revoked. But then one outdated copy would revoke every newer token for good, and stop the sources.
A safe design needs an explicit revocation that the cluster records, and was not built.

Tests: `test_rotation_refuses_to_revert_tokens_and_telemetry` and `test_disks_never_restored_is_not_turned_on_again_unnoticed`.
