# The watch command was silent while both coordinators were down

Found by black-box testing.

## Symptom

For 30 s it printed nothing, so the terminal ended with a good estimate.

## Cause

A gateway answers the long poll with 200 as long as it reaches etcd.

## Fix

After a poll without progress, the command asks `/readyz`, and reports its reason as an outage.

## Test

`tests/system/cluster/test_client_failures.py`, `test_watch_reports_an_outage_of_the_coordinators`.
