# Review of structure and style

A model that wrote none of the reviewed code compared it with the project's conventions: one job per file, each piece of
logic once, no dead code, no fallback around a library call, and technical vocabulary.

It read most of the C++ for metrics, rotation, backup, compression, model activation and the distributed replay, the
package, and of the older code the JSON readers, the offline and client commands, the configuration, the blob disk and the
HTTP client and server. All other C++ and Python was only searched, for repeated lines, repeated function and constant
names, unused declarations, long functions and function names without a verb. Alarms, telemetry and the console were not read.
A [later review](#coordinator-workers-consensus-and-estimator) covers the coordinator, workers, consensus and estimator.

## Changed

| Finding | Change |
|---|---|
| **Bug.** After `gridse drain`, `rotate verify` and `rotate authority` waited for the removed node and failed, because `cluster.toml` still lists it | They check the cluster's members. The new test failed before the fix |
| `gridse up` compares `--network` and `--telemetry` with the initial model, also after an activation | The message and the manual say how to resume. The check stays, since the active model is unknown until the cluster runs |
| The HTTP client had a streaming mode, with six branches, that only one test used | Removed. The test checks the server's chunks on a raw connection |
| `BlobClient::get_majority_time` had been replaced by `ClusterClock` | Removed with its test |
| `get_kind_name` had no caller | Removed |
| Five copies of `from_chars` with a check, four of "this JSON type or an error", three of a random hexadecimal ID, two tables of role names, two literal copies of the machine directory | `parse_number`, `require_type`, `generate_random_hex`, `role_names.h`, `get_machine_directory` |
| `client`, and through it `backup`, depended on the synthetic generator to read `cluster.json` | The reader is in `client` |

The search for six repeated lines found none of these: its matches are almost all Protobuf fields, imports and constants.
Searching for each library call, and for declarations that only tests use, found them. Both defects are between two features
that were built at the same time. A third such pair works: a backup of five stores, restored into three, left all 95 blobs
on each.

The new features add no file format that users write. Variants of a hosts file, `cluster.toml` and an update dataset (other
line ends, encodings, spellings and missing values) were read correctly or rejected. One message does not name the cause: a
hosts file with only carriage returns as line ends counts as one host.

## Second review of changed tests

| Change | As strict as before? |
|---|---|
| `4da2512`: the simulator treats a refused early frame of an added stream as missing (seed 212) | **No; fixed.** The longer wait is justified, since the gateway waits for that stream until the cutoff. But the snapshot then fell under the rule for late frames, which requires no hit during a switch, and the frame counted as refused whatever the answer. Now the frame must not have been accepted, and the snapshot must be a hit by the commit cutoff. This applies to 3 snapshots in 600 seeds, and all 600 pass |
| `51a5cd2`: the durability check skips an added store without a disk | Yes. That store counts as having no copy, and a majority of written copies is still required |
| `77b277e`: the rotation test polls for the expiry metric | Yes, except for time. It still requires one value for all nodes, with the same tolerance. The metric comes from periodic reports, so it may lag; the served certificates are still checked at once |
| `46ef148`: a coordinator with another network file resumes instead of refusing | Yes. The refusal conflicts with model activation. The test now shows that the file is ignored, by a switch of a line that it lacks and a complete estimate. `test_up.py` still tests the command's refusal |
| `2a65cec`: an absent bus is a miss even with `allow_unobservable` | The rule is stricter, but **two assertions were lost; restored**: the miss under the default criteria, and the sum of absent and withheld buses |
| `524353e`: the placement test's limits were raised to 14% moved and 20% imbalance after a further failure | The raised limits belong to a new, harder test of 20 consecutive failures, and were never committed at their first values. They are regression limits fitted to the result, not requirements. But that commit also **dropped older, stricter assertions; restored**: 2% initial imbalance, backups spread within 30% over all pairs, and 11% moved when a worker is first lost or added. The new balancer passes all three |

That model's own test changes, in the third and fourth rows of the first table, had a second review. The stream test now checks the
exact chunk bytes, which is stricter, and the other test covered only the removed function.

## Left

- `net/http_server.cpp` (470 lines) is one connection's state machine, but also accounts for the server's buffers.
  `synthetic/replay/replayer.cpp` holds startup, a preparation queue and reporting. `blob_client.cpp` holds three
  operations. Splitting them just before the final fault runs would have risked more than it gained.
- Five benchmark scripts each start and await a cluster; `benchmarks/reads/local_cluster.py` could serve most of them.
- `ClusterClient` and the replayer's `HedgedClient` both fail over between gateways. One blocks and hedges after a delay, the
  other sends two copies at once, so they have little to share.
- `protocol/reader/future.h` is general, and is used outside the reader.
- Single-statement `if` bodies have braces in most modules, but often not in `synthetic`, `ingest` and `estimation`.
- The estimator has everyday words for statistical terms: `Verdict`, `judge_measurements`, "rivals".
- `gridse rotate token` and `gridse add` rewrite `cluster.toml`, which drops an operator's comments.

## Coordinator, workers, consensus and estimator

Another model that wrote none of them read all C++ of `protocol/coordinator`, `protocol/worker`, `storage/consensus` and
`estimation`, shortly after f0a21ed. It reproduced nothing itself; the owners measured and decided. What they added afterwards,
such as the elimination of laterals and the blob log, was tested from outside but not read.

The structure follows the conventions: the state machines have no I/O, and headers open with their contracts. No finding
breaks a promise.

| Finding | Outcome |
|---|---|
| A group decided on readings at its borders, which only the coordinator can check | Fixed: it defers them |
| A false rejection anywhere cost the coordinator of a large network a second solve. The review estimated 18% of the snapshots | Measured as 2 of 8, at twice the time. Fixed in 2403d65 |
| Independent gross errors counted as alternative explanations of each other, and each took a round | Fixed in 3901282 |
| An angle whose sigma was NaN was published | Fixed |
| Trial solves evicted the feeder's cached structure | Fixed |
| A factor was selected by frames before stale zones, and an attempt in the opposite order | One rule now |
| A scrub of etcd's values that timed out counted as intact for 10 minutes | Fixed in 8838161 |
| A switch rewrote whole group plans of up to 1.1 MB, and one store sent each up to 8 times | Plans are stored per feeder since 4b1668b |
| The manual said that a zone without plausible voltages is `diverged`. The code publishes its values unless they are not finite | The manual was corrected; the behavior stays |
| A late pass is cancelled and started again zone by zone, and one with a stale zone is never repeated | Left |
| All manifests are on the same three stores, so two of them stop a cluster of any size | Left, and now stated among the conditions |
| The coordinator hashes all corrections before it sends the first | Left |
| `path_impedance > 0` stands for "is an injection", but is 0 at a fragment's root | Left |
| The factor decoder does not check two sizes and the enumerators | The sizes are checked since b559192 |
| `--converge` does not report that it stopped short | Left |
| Everyday words for statistical terms | Left |

### Changed tests and checks

| Change | As strict as before? |
|---|---|
| `TrafficPerNodeDoesNotGrowWithTheNetwork` compared the mean bytes instead of the peak | **No; restored.** A mean cannot show one node that grows with the network. The peaks pass with the same limit of 2: 1.35 for gateways, 1.08 for workers and 0.66 for stores. The busiest store was sending the plans of a switch |
| The simulator destroys a further disk only if a copy remains on a member, under the same reference | Yes. No property changed, and it still destroys disks faster than the conditions allow |
| The capacity tests' gateways record deliveries | Yes. The limits are unchanged, and the fixture now does what the service does |
| Three statuses of the reference | [One was too loose](reference-estimator.md#review-of-three-changed-statuses) |
| `latest` was confirmed by the coordinators instead of etcd | The argument held only if no two runs of a coordinator overlap. That would have been a new condition of promise 4, and the change was reverted |
