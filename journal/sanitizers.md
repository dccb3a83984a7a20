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
