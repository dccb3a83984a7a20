# The site's files reverted tokens and telemetry files

Reading the code showed that the copy after a rotation or a disk replacement reverts more than the retention. The manual had
the operator edit tokens and point maps on the machines. A revoked token would be valid again, and a restarted gateway would use an old map.

The retention could be kept in etcd. These cannot: a gateway must authorize clients and read its sources without a quorum. So the site
is now the one place to edit, and the two ways in which its files reach a machine are checked.

| Copy | Check |
|---|---|
| After a rotation, to all machines | `gridse rotate` refuses if a gateway has other token names or roles, or other telemetry files, than the site |
| To one new disk | The status warns while the gateways differ |

Secrets were not compared at first; [that was a mistake](rotation-revives-secret.md). The telemetry digest includes the cluster's secret, since every viewer
can read it and the file may hold a short password. A rotation without a reachable cluster only warns, because it may be what revives it.

Test: `test_rotation_refuses_to_revert_tokens_and_telemetry` in `tests/system/cluster/test_site_settings.py`.
