# A token that was removed from the site stayed valid

Found by black-box testing.

## Symptom

After `sed -i` on `site/cluster.toml` and the manual's `copy_site`, both gateways still accepted the token, and the status had no
warning.

## Cause

The function copied each machine's directory, whose `cluster.toml` is a hard link. An editor that renames ends that link, and so
does a copy of the site.

## Fix

The manual copies `site/cluster.toml` itself, and `gridse status` compares the gateways' tokens with the site's if it gets the
site's `cluster.json`. That also covers a script from an earlier manual. A symbolic link was rejected: the documented `rsync
--archive` would copy the link instead of the file. The test runs the function from the manual's text. Cost: one more `rsync` per
machine.

## Test

`tests/system/cluster/test_site_tokens.py`, `test_token_that_an_editor_removes_from_the_site_is_revoked`.
