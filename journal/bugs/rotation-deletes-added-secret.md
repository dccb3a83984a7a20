# A rotation deleted a secret that was added on the machines

Left open by [an earlier fix](rotation-revives-secret.md). A second secret was added to a name on the machines only. `gridse rotate` accepted that, and the copy deleted the secret.

A gateway with one more secret than the site is also the state between `--revoke-old` and its copy, in which further rotations must work.

`--revoke-old` now records the fingerprints that it removes in `site/revoked_fingerprints`, before it changes `cluster.toml`. A rotation refuses if a gateway has a secret
that is in neither file.

Cost: an old secret that was removed from the site by hand, or by 0.2.0, must be copied before the next rotation, or that needs `--offline`.

Tests: `test_rotation_notices_a_second_secret_that_was_added_on_the_machines`. `test_rotations_can_share_one_copy` guards the documented use.
