# Drawing feeders and zones

## The problem

Any partition gives a correct estimate, because the correction step is exact elimination. The partition decides the cost and
what operators see:

- Each cut branch adds up to two border buses to a coordinator's problem.
- Zone IDs appear in statuses, filters and `last_fresh_snapshot_id`, so they must survive switching.
- Two coordinators must derive identical plan bytes, even if one restarted and skipped topology versions.
- A switch can arrive in every snapshot, so replanning is on the critical path, also at 4 million buses.

All times are from one thread of a shared 32-core AMD EPYC machine with a load average of 7 to 27.

## Decision 1: draw once, then only split and transfer

| Design | Independent of switching order | Nodes that change zone ID, over 100 operations on the preset |
|---|---|---|
| Patch the previous plan | No; rejected without building it | |
| Redraw from the current statuses | Yes | 3,215, at most 197 in one |
| **Base layout from the file; switching splits zones and transfers sections** | Yes | 990, at most 64 in one |

Redrawing moves every cut between the switch and the feeder's center, since subtree sizes change. With a base layout, only
the zone that contains the opened branch changes; a property test checks that on random networks. The cost: each opened
branch can leave one small zone, and the layout stays tuned to the file's statuses until a new model is loaded.

It also makes replanning local. A *section* is a connected part of one base feeder. A switch recomputes the sections at its
ends, and energization and transfers are solved on the graph of sections, which has about 20,000 vertices at 4 million buses.

One rule for all buses, "join the feeder that supplies you", fails on paper: a substation backfed through a tie would become
part of one feeder, and a network supplied from one small source would be a single feeder. So busbars and transmission buses
are pinned, and an energized busbar keeps its feeders whichever way its power arrives.

## Decision 2: contract pendant trees, then agglomerate

Four algorithms on the same feeders, with thresholds set for a mean of about 60 buses. The comparison is in commit 528ed58 and
was removed in 36479b4. Cut branches include those between feeders. Times are ranges over three runs.

| Network | Algorithm | Zones | Cut branches | Size, 10th percentile | Size, maximum | ms |
|---|---|---|---|---|---|---|
| Cuvara preset | Cut a breadth-first spanning tree | 746 | 792 | 13 | 116 | 31–34 |
| | Agglomeration only | 649 | 695 | 39 | 152 | 7–8 |
| | METIS k-way, contiguous | 680 | 728 | 37 | 124 | 114–127 |
| | **Pendant trees, then agglomeration** | 696 | 743 | 45 | 122 | 6–7 |
| SimBench | Spanning tree | 464 | 477 | 8 | 169 | 33–36 |
| | Agglomeration only | 495 | 508 | 9 | 150 | 5 |
| | METIS | 634 | 648 | 11 | 165 | 147–153 |
| | **Both steps** | 478 | 491 | 9 | 128 | 4–6 |
| Lattice, 200 by 200 | Spanning tree | 577 | 21,986 | 55 | 140 | 58–66 |
| | Agglomeration only | 692 | 12,979 | 40 | 111 | 16–21 |
| | METIS | 667 | 10,956 | 48 | 91 | 386–410 |
| | **Both steps** | 566 | 11,891 | 48 | 148 | 20–23 |

The spanning-tree version is an unoptimized prototype, so its times say little. The preset has 696 base zones and 697 zones,
because one base zone spans an open branch.

- In a radial feeder every connected partition cuts one branch per zone, so only the balance differs.
- A spanning tree of a mesh has long, thin subtrees: twice METIS's cut on the lattice. It also leaves a small remainder at
  each root.
- METIS is the best on the lattice, by 8% of the cut with 18% more zones. On distribution networks it gains nothing, takes
  about 20 times as long, and would make zone IDs depend on the library's version.
- I expected agglomeration alone to produce zones of several hundred buses where many small low-voltage grids attach to one
  medium-voltage cluster. It reached only 152. Contracting pendant trees first is a modest gain, from 39–152 to 45–122, for
  35 lines.

## Decision 3: two fixes for 4 million buses

Full planning first took 96 ms, 1.6 s and 24 s at scales 1, 10 and 100, and replanning had a median of 76 ms at scale 100.

| Change | Affects | Before, three runs | After, alternating with them |
|---|---|---|---|
| Pendant trees bypass the priority queue of the feeder tracing | Full planning | 25.0, 21.5, 21.3 s | 16.3, 16.0, 12.8 s |
| A plan copies only the sensor locations that differ from the first plan | Median replanning | 46, 50, 48 ms | 6.2, 10.1, 8.7 ms |

Both changes were in one binary, but tracing does not run during replanning, and the second saves only one table copy in full
planning. The profile showed tracing as the planner's largest function: Dijkstra's order interleaves 19,000 feeders, which
defeats the cache. The second change costs about 0.1 ms at 40,000 buses (median 0.43 ms before, 0.55 ms after).

Full planning still grows about 14 times per factor of 10. The algorithms are O(n log n); the remaining large items in the
profile are the hash table of element IDs and memory allocation. It runs once per process, and the feeders could be built in
parallel if that ever matters.

## What the checks found

- SimBench's description gives 142 medium-voltage feeders, and the planner finds 133. An independent count agrees with the
  planner: 133 closed lines leave the busbars of the converted file, and removing the busbars leaves 133 components.
- The property test "every element is reported once, with the same value at every zone size" found two bugs that the example
  tests missed. A three-winding star point was treated as a node. And a merged bus in the overlap has nodes but no links in
  the zone, which made the link Laplacian singular; Eigen then returned uninitialized memory.
- Against the power flow of power-grid-model 1.12.110, on 300 random networks with all branch kinds, reversed tap ranges and
  open ends, `gridse estimate --converge` on exact readings reproduced all but 7 of 139,487 output values within 1e-6 relative
  plus 0.1 W or var (1e-5 for other units). Those 7 differ by at most 1 W or var. That version gives links a finite
  admittance, and its link loss of 0.4 W shows in the largest of them.
