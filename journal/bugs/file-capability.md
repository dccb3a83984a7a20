# With a file capability, etcd never started

Found by black-box testing.

## Symptom

After `setcap cap_net_bind_service=+ep gridse`, as for port 443, no member could open its certificate. Release 0.2.0 ran, but in
both the nodes outlived a killed supervisor.

## Cause

[etcd's credentials](unauthenticated-etcd.md) were under `/proc/PID/fd` of its parent, which the kernel hides from a process
with fewer capabilities. And it clears the parent-death signal when it executes such a file.

## Fix

etcd inherits the three descriptors, and opens them as its own. A process whose parent is the gridse process that started it sets
the signal again. Making the parent dumpable would not have been enough, because the kernel also compares the capabilities. Cost:
none.

## Test

`tests/system/cluster/test_file_capability.py`.
