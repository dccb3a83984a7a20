# The Cluster tab said "Healthy" while both gateways hung

Found by black-box testing.

## Symptom

It did so for 13 s, until the request timed out.

## Cause

A poll had no state between its last result and its failure.

## Fix

A poll that is overdue by its own interval marks its value as outdated, and the health is then "Unknown".

## Test

`tests/system/console/test_outdated_views.py`, `test_cluster_is_not_healthy_while_its_status_is_overdue`.
