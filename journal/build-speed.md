# Build speed

## Problem

A full build took about 98 minutes of CPU time, and a route of 23 lines 17 s. Several checkouts on one machine, three presets
and clang-tidy each paid that again. The tests with real deadlines ran beside all of it, and failed from its load.

The machine was shared and lost up to 60% of its time to other guests, so the figures are rough. They are CPU times.

| Change | Its own gain |
|---|---|
| ccache with relative paths | A second checkout builds `gridse` in 10 s of wall time |
| Precompiled third-party headers | Less than I expected: 29.6 to 25.7 s for a route, 21.9 to 21.2 s for the committer, 36.1 to 30.0 s for an API test |
| `-O1` or `-Og` in place of `-O2` | 5 to 20% for those files. Not adopted: the tests would not run the shipped code |
| Unity files of about 10 sources | `gridse` has 177 build steps instead of 535. The unit tests and the simulator took 21 minutes on the loaded machine. I have no run without unity files under the same load |
| protoc as a target of its own | No CPU time. Before, the compilation of `alarms` and `api` waited until `protocol` was linked, which left one compiler running for 150 s |
| A cache of clang-tidy's passes, by the contents of all includes | An unchanged file costs one run of the preprocessor |
| mold | Not measured by itself |

`-ftime-report` explains the second row. With the precompiled headers, a route spends 32% parsing the project's headers, 40%
instantiating their templates and 28% generating code. g++ does not keep instantiations in a precompiled header, so only compiling
several sources together shares them.

## Details that failed first

- CMake 3.25 writes absolute paths into its unity files, so no two checkouts would share a result. `gridse_combine_sources` writes its own.
- clang-tidy cannot read the precompiled headers of g++, so the preset `lint` turns them off. At first it also checked each source by itself. That
  took 35 to 80 s for a file of `api`, nearly all in its headers, so it now checks the unity files. The price: the checks for unused
  `using` declarations and aliases see only a main file, and a neighbor can hide a missing `#include`. `-DGRIDSE_UNITY_BUILD=OFF` finds both.
- About 20 names in anonymous namespaces collided. The numerical modules are cheap, have their own code generation options, and stay as they were.

## One file under AddressSanitizer

`lateral_smoother.cpp` took 14 minutes with ASan and UBSan, and CI waited for it. Its kernels are flattened into one function per lane count.

| Options for that file | Compile time |
|---|---|
| Without `use-after-scope`, at `-O3` or `-O2` | Over 100 s; stopped |
| Without `flatten`, at `-O3`; at `-O1` | 94 s; 30 s. Not adopted: vectors would cross calls between functions of different targets |
| Without `use-after-scope` and UBSan's four pointer checks, at `-O2` | 16 s |

I had guessed `use-after-scope` alone. ASan's bounds checks, which matter for the padded lanes, stay on. A cold ASan build takes 73 minutes of CPU time.

## ThreadSanitizer on simulated roles

Under TSan, 15 shards of `alarms_test` and `api_test` had each used over 3 minutes of CPU time when I stopped them, and an earlier run took 500 to 700 s per shard of `api_test`.
They and `roles_test` run on the one thread of a simulation, whose environment reports one core. So TSan omits them, and ASan still runs them.
TSan keeps the simulator, whose seeds run concurrently and so show shared statics, the other modules' tests, and the live cluster.

## Cost

An edit of one source in a unity module compiles its nine neighbors too.
