# Traffic in the tree of areas

The first run of 4 million buses with area nodes, on 449 one-core machines, had no hit in 56 snapshots, with the cores 7% busy. One cause was the tree. In a published snapshot the last area had its factor
at 450 ms, the root solved at 795, the workers had their corrections at 900, and the commit came at 1,138. Factors took 80 to 230 MB per snapshot, and corrections 55 MB.

## Why factors grow

I had suspected rows that no level can check. That was wrong in the generated network.

**In the simulator** the substations have their own sources, and most ties are open. Areas were drawn from the closed branches alone, so I blamed their random grouping, and an open tie now counts an eighth of a closed one.
The root's factors did not shrink: they take 10, 68 and 1,077 kB at 9, 48 and 249 areas. The cause is [one angle reference per island](skips-at-scale.md#issues-that-stay-open).

**In the generated network** the dense triangle dominates. `border_benchmark --scale 100`, for the first child at each depth:

| Child of the node at depth | Border variables | Factor | Triangle | Open and closed ties' modes | Rows and terms |
|---|---|---|---|---|---|
| 4: an area | 53 | 80 kB | 43 | 22 | 9 |
| 3 | 101 | 214 kB | 158 | 29 | 16 |
| 2 | 126 | 328 kB | 248 | 46 | 22 |
| 1 | 171 | 542 kB | 450 | 44 | 30 |
| 0 | 138 | 396 kB | 298 | 57 | 24 |

A cut through a planar mesh has about √N branches, so an exact factor has about N entries. **No protocol can keep the top nodes' bytes constant on such a network.** That needs a sparse approximation of the factor. Corrections are 80% as
large, because they carry a covariance. What the protocol can do is send each once.

## Changes

| Change | Reason |
|---|---|
| A range without stale zones pushes its factor after its offer | No reduction started before the root had all offers, so the arithmetic of all levels followed the slowest area. Now only that area's path does, and two of five traversals are gone |
| From 16 cut branches on, a factor or correction passes only between twins of the same position | Each edge carried four copies. A top node on one core received 2.8 MB while it reduced the first 1.4 |
| A host acknowledges a request that takes over 5 ms | A parent repeated each request after 150 ms, and each repetition that crossed the answer caused another. One host received 31 copies of 800 kB |
| A range reduces no offer that a newer one has superseded | At 4 million buses a top reduction takes 60 to 130 ms, and several of them shared one core |
| An offer names only the streams that other areas use | It named all streams of each area with such a stream, 19 kB per report |

The other twin gets a request after 25 ms without an acknowledgement. With one, it waits 150 ms for each level below. A small factor keeps its four copies, because the first of two answers costs nothing there.
I did not build the alternative of announcing a finished factor and pulling it from the first twin. It keeps the faster twin at each level, but that twin then sends both copies.

## Hosts that have both failed

A parent whose two polls go unanswered runs the child itself, and asks the workers for their factors. It hears no frame notices, so it learns of absent frames only from the registries. That works within the snapshot, and needs no agreement:
the substitute makes the same offer as a host would. Moving ranges through the placement would also restore the second twin, but takes the 2 s of failure detection, and every sender would have to follow it.

The gateways of such a pair reported that no coordinator answers, because their clock came through it. A node whose parents are silent now sends its heartbeats and reports to the coordinators too.

## Periodic work

| Work | Before, at 1,000 nodes | Now |
|---|---|---|
| Node reports | Every 10 s, to the coordinators | Every second, to the parents. A scrape collects them through the tree |
| Probes of stores | All from each coordinator, every 2 to 4 s | By their parents every 0.5 s. A coordinator probes those that they name, and eight in turn |
| Gateways' polls of etcd | Every 10 s | When a heartbeat reply names a newer outcome, or none has come for 300 ms |
| The zones' freshness | All zones sorted before each manifest's write | Only the areas that have a new layout or a zone that is not fresh, during the write |

## Results

`simulate --load 10 50 250`, per snapshot at the busiest node of each role, before the last two rows of the changes:

| At 9, 48 and 249 areas | Before | After |
|---|---|---|
| Coordinator's messages | 718, 1,052, 1,071 | 698, 706, 701 |
| Area node's messages | 595, 674, 715 | 612, 685, 697 |
| etcd's messages | 65, 169, 421 | 65, 136, 182 |
| Coordinator's kB | 59, 210, 1,801 | 55, 191, 1,534 |
| Area node's kB | 103, 213, 1,254 | 91, 180, 1,125 |
| Coordinator's memory, kB | 393, 1,717, 8,482 | 330, 1,328, 6,849 |
| Longest wait, virtual ms | 36, 50, 64 | 31, 41, 51 |

Messages no longer grow. **Bytes and memory still do,** so the target of at most half is missed. A start got worse: at 249 areas the busiest store serves 68 MB instead of 45, and etcd has 5,583 transactions instead of 1,635.

## What remains

1. **The depth of the tree.** At 4 million buses it took 700 ms upward and 250 ms downward on one-core machines. Only a sparse factor or more cores at the top shorten the reductions.
2. **The start.** Every node loads the whole `Directory`, and a coordinator every `Layout`, 173 kB each. `PlanReply` could carry the outline that it needs. `init` and an activation still compile the whole network in one process.
3. **The manifest and `LayoutIndex`** list every area, about 8 kB at 100 areas. Passing the index on costs an area node 178 kB per switch at 249 areas. I built no hash tree, because it adds a sequential write and a read to each snapshot, and other limits come first.
4. **The placement,** the set of live workers and the retention notices cover the whole cluster.
5. **K15:** the heartbeats alone exceed the test's capacity of a coordinator. **K21** needs an earlier freeze cutoff.
