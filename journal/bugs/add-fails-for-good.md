# Repeating `gridse add` did not cure its failures

Found by black-box testing. After a host had returned with fewer roles, every `add --store` chose a removed store's name and was refused.
And after a failure behind the saved `cluster.toml`, the repeated command refused the host, or registered it twice.

The command took the used names from the site's file, from which it erases removed nodes, and the current nodes from one gateway's status, which lags
and omits removed ones. A counter in the site's file would not have cured the sites that are already broken, nor an old copy of one.

It now reads the membership record through `GET /v1/nodes`. New numbers exceed all in the record, and a node that is still `joining` with the requested
role and address is reused, whatever the site's file says. The authority's key is read before the cluster changes.

Tests: `test_add_does_not_reuse_the_name_of_a_removed_node` and `test_add_can_be_repeated_after_a_failure`. Cost: one more route.
