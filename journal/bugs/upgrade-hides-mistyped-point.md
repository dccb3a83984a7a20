# After an upgrade, a mistyped element in the point map was not reported

Found by black-box testing.

## Symptom

A breaker was not followed, and the status had no problem, where a new cluster named the row.

## Cause

Any activation excuses a row whose element is absent, and the upgrade makes one of its own.

## Fix

The activations of the cluster itself keep the network file, and no longer count. After one by an operator, such a row is still
only counted as skipped. Cost: two more reads of the log per upgrade at the start of a gateway.

## Test

`test_upgrade_does_not_excuse_a_row_of_an_unknown_element` in `tests/system/cluster/test_release_fixture.py`.
