# A gateway's telemetry is a role

## Problem

Which files run, and when a pipeline is replaced, was decided in a class with its own timers and threads. So activations, model changes and the status were tested only on real clusters:
107 cases in 14 files took 212 s on four cores, and several repeated an attempt because a busy machine could spoil it. The directory had 9,463 lines, against a goal of 8,000.

## Design

`telemetry.cpp` uses only the `Environment`. The `Collector` has all logic of one point map, now including the copying of held values and the binding to a new model. A `Pipeline` only hosts it:
on a thread with sockets, or in the tests on the simulated node. The new pipeline builds its collector and reads the topology log before its turn, which takes 80 to 230 ms out of the gap.

| Option for the tests | Result |
|---|---|
| Add the cases to the seeded simulation | It has no HTTP routes and no files, and a seed asserts no particular outcome |
| Test the collector and the binding separately | Leaves the turns, the refusals and the status on real processes |
| **The simulated cluster with the real routes, and the simulation's link to a broker** | Chosen. 33 tests take 3 s, and demand each result in the next estimates instead of eventually |

## The size

The goal is missed: 9,144 lines, of which about 85 came with the later speed work. `duplicates` found no repeated logic.

| Removed | In its place |
|---|---|
| `Receiver`, a second wrapper, and the forwarding of a hidden implementation | `Pipeline` |
| Three forms of the sources' status, and a second JSON writer of switches | The node report's message |
| The fallback from CFG-3 to CFG-2, and the tracking of channels that only one type scales | The declared type. Two lost requests equal a device without CFG-3, so the fallback was a guess that could apply wrong scales |
| A stateful second pass over CSV rows; ISO 8601 by `strptime` | libcsv row by row; cctz |

What remains is C37.118 (1,400 lines), MQTT (1,450), the point map (1,400), the dry run (460) and the state machines. I considered four further deletions, which would total about 400 lines. Each removes documented behavior:

| Mechanism | Without it |
|---|---|
| The passive parts of `SwitchingGraph` | Each tap change ends the held flow of every transformer station in its island |
| Learned intervals, and their copying | One dead meter delays every frame, or a slow one loses its values |
| Binding to a new model in place | Each model activation reconnects, and unretained switches become unknown |
| Withheld blocks, and the backoff of stop commands | Slow phasor units, and devices that answer only while stopped, deliver nothing |

## Replaced tests

All 107 cases ran on the new code before they were replaced. 106 passed; the other tested the fallback.

| Tests | Replacement |
|---|---|
| `test_telemetry_order.py`, `test_superseded_holds.py`, `test_known_value_limits.py`, `test_known_telemetry_limits.py`; four of `test_telemetry_stalls.py` and one of `test_telemetry_health.py` | `telemetry_values_test.cpp`. The dry run of an unsolicited stream moved to `test_telemetry_connections.py` |
| `test_telemetry_changes.py`, and most of `test_telemetry_activation.py` | `telemetry_activation_test.cpp`. A message without a time stands for a real bridge's repetition. The commands, the login and `up` stay in one test on real processes |
| Four tests of the broker's queue, and the refused messages | Two tests with the same assertions, which share their clusters |
| Two of the four variants of `test_telemetry_faults.py` | **None on real processes.** Each value of both parameters remains, and the seeded simulation has both kinds of time |
| The activation of a point map during a replay | The first step of the test that activates a model |
| The slow PMU after a fallback, two `FallbackTest`s, and three other tests of the fallback | `DeclaredConfiguration3NeverFallsBackToConfiguration2` and `NamesTheCauseOfATimeout`. `SlowPmuTest` is unchanged |
| `UnsolicitedStreamTest` | A stream with only the other type delivers nothing, where its unscaled channels had stayed valid |

The three tests of 762c84d9 had had no review. The 404 of a cluster without telemetry has its counterpart with 400, and the operator's switching is stricter than before.
The invalid point map was matched by its file name anywhere in the log, and the kill alone could satisfy the status. It now demands the refusal's text.
