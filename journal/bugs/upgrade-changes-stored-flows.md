# The flows of a stored estimate changed with the upgrade

Found by black-box testing.

## Symptom

A link flow of 989 kW, which 0.2.0 had published, read back as null.

## Cause

Flows are derived when they are read, so [the fix of undetermined link flows](undetermined-link-flow.md) applied to old
estimates too. The release fixture has no link.

## Fix

A new result says that it withholds those flows, and an older one is derived as before. The old value is arbitrary, but a reader
may have acted on it, and an acknowledged estimate is the record of that. Cost: 3 bytes per zone and snapshot.

## Test

`test_only_new_estimates_withhold_an_undetermined_link_flow` in `tests/system/cluster/test_release_fixture.py`, on data that
0.2.0 wrote.
