# A rotation was refused while the gateways were two steps behind

Found by black-box testing. After both steps of one token's rotation, the next `rotate token` was refused until the gateways had reloaded the file. A script that went on left a leaked secret valid.

The check required a gateway to have one of the site's present secrets for each name. `revoked_fingerprints` now records the name and role of each secret too, as a fingerprint,
and a revoked secret counts as an older one of that name. The fix costs nothing.

Test: `test_both_steps_of_several_rotations_can_share_one_copy`.
