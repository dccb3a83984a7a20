# A cluster with a trailing dot in its host names never started

Found by a tester, operator2-4.

## Symptom

The status said only that no etcd member votes.

## Cause

The name was sent as the TLS server name, where a trailing dot is not allowed.

## Fix

`init` and every new certificate refuse such a name with that reason, before anything is written. An existing configuration still loads.

## Test

`tests/system/cluster/test_host_names.py`, `test_name_with_a_trailing_dot_is_refused_for_tls`.
