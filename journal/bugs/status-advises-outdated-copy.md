# The status advised to copy a file that revived a token

Found by black-box testing.

## Symptom

A token had been revoked on the machines only. The status said to copy the site's file, which still had it.

## Cause

[The comparison with the site](site-token-not-copied.md) took the site for the newer side, which it cannot know.

## Fix

The warning asks to make the file current first. Still open: `rotate` does not notice a second secret of a name that was added on
the machines, and the copy then deletes it. That state equals a `--revoke-old` that awaits its copy, and refusing both would
break two revocations before one copy.

## Test

`test_status_does_not_advise_to_copy_an_outdated_site_file` in `tests/system/cluster/test_site_tokens.py`, and the expected
failure after it.
