# A rotation did not notice a revoked secret that was added again on the machines

Found by black-box testing. The next copy of the site's files revoked that secret again.

The gateways reported the same fingerprints as between `--revoke-old` and its copy, when rotations [must work](rotation-deletes-added-secret.md).
Pruning `revoked_fingerprints` once no gateway has the secret does not help, because no command runs on the site between the copy and the edit.

Each revocation now increments `revocation_count` in the site's `cluster.toml`, and `revoked_fingerprints` has the count of each secret. The gateways report the count of their file.
A revoked secret is excused only on a gateway whose file precedes its revocation. The cost is one more key.

Test: `test_rotation_notices_a_revoked_secret_that_was_added_again`, an expected failure before.
