# Panels showed another snapshot while they loaded

Found by black-box testing.

## Symptom

"No state was rejected" stood for 6 s under a snapshot that had one.

## Cause

`useResource` keeps a result while the next revision loads, so that live views do not flicker. Nothing said so, and it applied to jumps in time too.

## Fix

`useSnapshotResource` keeps a result only from one live snapshot to a later one, and names its time meanwhile. After a pause or a return to live, a
view is empty until it has its own snapshot's data.

## Test

`tests/system/console/test_outdated_views.py`, `test_paused_panels_show_nothing_of_another_snapshot`.
