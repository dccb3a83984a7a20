# Old switch states were shown as the newest

Found by black-box testing.

## Symptom

While no estimate was published, a line that another desk had opened stayed closed.

## Cause

Only a published estimate or the console's own change loaded the topology log.

## Fix

The log is polled every 2 s. Switching waits for the first poll, and says "last known" while one fails or is overdue. The cost is one small request
per console every 2 s.

## Test

`tests/system/console/test_switch_states.py`, `test_switching_follows_the_log_without_an_estimate`.
