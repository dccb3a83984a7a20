# No alert covered dropped records or differing etcd databases

Suspected during black-box testing. Only `gridse status` showed an `etcd.lost-ID/` directory or a differing database, because such a member still votes.

The gauge `gridse_etcd_ready` now exports what the status uses, and `GridseEtcdMemberNotReady` fires for a voting member that is not ready. It costs one series per member.

Tests: `test_metric_shows_a_lost_log` and `alerts_test.yml`.
