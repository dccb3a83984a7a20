# Sanitizers in CI

## The problem

A cluster tolerates the crash of a node, so a system test can pass although a sanitizer has aborted one. Every process
therefore writes its reports to one directory, and `scripts/sanitize.sh` fails if that has any. With GCC's shared runtimes,
UBSan ignores `log_path`, so the presets link them statically.

## What runs

CI took 10 minutes on 32 cores, and should stay near 15. The costs below were measured at a load average of 30 to 80.

| Step | ASan with UBSan | TSan |
|---|---|---|
| Nearly complete rebuild at `-Og -g1`, in CPU minutes | 45 | 31 |
| 44 system tests on live clusters of 800 buses, with the normal deadline | 78 s | 73 s |
| One simulator seed, which takes 0.12 s without a sanitizer | 2.0 s | 2.4 s |

| Option | Verdict |
|---|---|
| All 1,000 seeds of the quick set | 74 CPU minutes, as much as both builds. The first 100 run instead |
| The sanitizers' tests after the other tests | They cannot fill the cores: `protocol_test` takes 177 s on one thread with ASan |
| **The builds in turn, then their tests concurrently with the other tests** | Chosen |

One unit test is excluded, `AreasTest.TrafficPerNodeDoesNotGrowWithTheNetwork`. It takes 30 s without a sanitizer, and
with one it makes `api_test` the longest executable, at over 250 s.

## Filling the idle cores

At `4120436` a run with incremental builds took 22 minutes on 32 cores. The builds and the linters took the first 12. In the other 10,
TSan's tests were the critical path, and for the last 3 they ran alone, on at most three cores.

| Cause | Change |
|---|---|
| An executable runs its tests one at a time: `protocol_test` took 472 s with TSan, and `storage_test` delayed the system tests by 117 s | Four GoogleTest shards per executable. One CTest test per case would need every sanitized executable to run at build time, and would override `GTEST_FILTER` |
| The linters, about 8 minutes on all cores, ran before tests that mostly wait | They run beside the tests under `SCHED_IDLE`, which yields a core at once to a node that wakes up |

More concurrent storage tests would collide more often on the ports of stopped etcd members, so each process has its own loopback address.
