# One host name whose lookup timed out blocked all others

Found by black-box testing.

## Symptom

With a failed site whose name server was cut off too, `gridse status` failed on both gateways, and a restarted coordinator published nothing for 90 s.

## Cause

Asio resolves on one thread per loop. A lookup stayed queued after its connection had timed out, and the retries added more. The loop's destructor
also waited for that thread.

## Fix

`NameLookup` gives each name its own detached thread, and concurrent lookups of a name share one query. So there are at most as many threads as
hosts, and nothing waits for one. A cache was not added: it would keep an address that the operator has changed.

## Test

`tests/system/cluster/test_host_names.py`, `test_lookup_that_never_ends_delays_no_other_host`.
