# A cluster with a trailing dot in its host names never started

Found by black-box testing.

## Symptom

With TLS, the status said only that no etcd member votes.

## Cause

The name was sent as the TLS server name, where a trailing dot is not allowed.

## Fix

The server name and the certificate omit the dot; the lookup keeps it. The first fix refused such names in `init` and in new
certificates. Once etcd always used TLS, that stopped an upgraded cluster without `[tls]`, which had worked. Cost: none.

## Test

`tests/system/cluster/test_host_names.py`, `test_cluster_runs_on_names_with_a_trailing_dot`.
