# The telemetry thread's time, and the wait for omitted values

## Problem

The only figure was for clean input in 218 large messages. Two shapes that real feeds have were never timed: values that drop out, and one message per meter with
a timestamp and a quality. The first made the median wait 1.04 s, and the second took 12 times the CPU time.

## The wait

Under field conditions 2% of the sensors deliver nothing in each snapshot, so nearly every frame lacked a point and took the whole of `wait_ms`. A message that omits
a value can mean that the value is missing, or that it follows in another message.

| Option | Result |
|---|---|
| A shorter `wait_ms` | Loses every slow meter. Not built |
| Learn that a topic sends one message per snapshot | A guess: a device that sometimes splits a message loses values. A point that has dropped out once also looks like a slow one, and about 48 of those drop out again in each snapshot. Not built |
| **The source declares `complete_messages`** | Chosen. An omitted point is no longer expected, so the existing rule for stopped points releases the frame, with its held value and in rank order |

It is off by default, because it loses the later messages of a topic that spreads its values. `gridse generate --telemetry` declares it, since that is true of the simulated devices.
So the default still waits.

`benchmarks/main_job.sh --telemetry 15500 --conditions field --snapshots 30 --activate-every 15`, 119,657 points, alternately on an idle 32-core AMD EPYC:

| | Hits | Wait p50, ms | Maximum, ms |
|---|---|---|---|
| Before d800631a, and so without the key | 90 of 90 | 1,037, 1,037, 1,034 | 1,104, 1,123, 1,098 |
| With it | 90 of 90 | 181, 172, 177 | 1,034, 1,029, 1,039 |

The maxima are the first three snapshots, which wait for the streams that are down. The other 81 took at most 211 ms, those of the two or three activations per run included.

## CPU time

`collector_benchmark` times 120,000 values from payloads to binary frames, in ms per snapshot. On the idle machine, three runs each of 9ed3f2d9 and 7b5fb6d6:

| Shape | Before | After |
|---|---|---|
| 300 meters per message | 36 to 40 | 33 to 36 |
| `--holds` | 69 to 71 | 38 to 44 |
| `--metadata` | 158 to 163 | 51 |
| `--meters-per-message 1` | 187 to 198 | 133 to 160 |
| All three | 466 to 476 | 256 to 263 |

Each change in turn, as the minimum of five interleaved runs on a busy machine. Differences below 10% are noise.

| Change | Plain | `--holds` | `--metadata` | All three |
|---|---|---|---|---|
| None | 33 | 69 | 164 | 411 |
| A message's conventional keys are indexed once, and its time is parsed once. Each value had hashed 13 concatenated keys | 35 | 66 | **47** | **300** |
| Topics are hashed instead of ordered | 36 | 68 | 48 | **235** |
| Hold registers are in a vector. The status of all holds also fell from 14 to 4 ms | 34 | **38** | 48 | 239 |
| A point's hot members come first. My guess was that this mattered most; it shows no gain | 32 | 39 | 47 | 237 |
| A second path for numbers at the root of a payload. **Not kept:** it gains about 10% on large messages, and repeats the key checks | 29 | 35 | 43 | 227 |

The roofline is about 10 ms by estimate: 2 MB of JSON at 1 to 2 GB/s, one hash lookup per value, and 3 MB of frames. Large messages are 3.5 times above it, and small ones 26 times.
For those the profile is flat, apart from cache misses in the topic's own hash table. Each message also allocates a JSON parser and several vectors. The time of libmosquitto for 60,000 messages per snapshot is not measured.
