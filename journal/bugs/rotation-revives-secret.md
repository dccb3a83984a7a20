# A rotation made a replaced secret valid again

Found by black-box testing.

## Symptom

A leaked secret had been replaced on the machines. After `rotate certificates` and the copy, it was valid and its replacement was
not.

## Cause

The [comparison with the site](site-reverts-settings.md) covered only names and roles, because a rotation may be between its
steps. And a 401 counted as an unreachable cluster.

## Fix

Each gateway reports a fingerprint of each token, keyed with the cluster's secret so that a viewer cannot test guesses against
it. The site may be ahead by rotations that have not been copied. It may not lack a gateway's newest secret, or have an older one
that the gateway has dropped. Requiring equal sets was rejected, because several rotations before one copy work in 0.2.0. For the
same reason the command tries the site's older admin secrets after a 401, and refuses if none is accepted. Cost: 19 bytes per
token and gateway in the status.

## Test

`tests/system/cluster/test_site_tokens.py`, `test_rotation_does_not_revive_*`. `test_rotations_can_share_one_copy` guards the
documented use.
