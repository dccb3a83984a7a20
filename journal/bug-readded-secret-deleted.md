# Open: a rotation does not notice a revoked secret that was added again on the machines

Found by a tester, operator7-6. The next copy of the site's files revokes that secret again.

The gateways report the same fingerprints as between `--revoke-old` and its copy, when rotations [must work](bug-rotation-deletes-added-secret.md).
Pruning `revoked_fingerprints` once no gateway has the secret does not help, because no command runs on the site between the copy and the edit.
A fix needs a rotation counter in `cluster.toml` that the gateways report, and was not implemented.

Test, expected to fail: `test_rotation_notices_a_revoked_secret_that_was_added_again`.
