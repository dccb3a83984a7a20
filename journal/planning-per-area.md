# Planning per area

Each coordinator held the whole planning model, 0.45 GB per million buses, and planned every switch on one core. At 4 million buses a restart took 30 s, and over a
minute under load. A burst of 500 changes cost at least one snapshot of the whole network ([autonomous-areas.md](autonomous-areas.md)).

## What a plan depends on

Four things reached beyond an area. Three became rules, and only the last needs messages.

| Dependency | Now |
|---|---|
| A transferred section joins the feeder that supplies it | Not across areas. It stays in its feeder, and the tie is a border |
| A closed link merges two buses | Not across areas. The link keeps its finite admittance, as it does next to an injection sensor |
| A feeder owns the flow sensors at both ends of its head branch | Not on a tie between areas, because the far end's kind of feeder changes with switching there |
| Whether a bus is energized, and which is the angle reference | Each area reports which ends of its closed ties it connects, and its first source. A coordinator joins these summaries, and tells each area the *supply* of its ties |

A part of the model has the area's vertices, the far ends of its ties, and whatever links may merge with those. One further vertex with a source stands for the rest of the network.
The supply only switches edges to that vertex, so the incremental search for islands did not change. A property test compares parts, the whole model and planning from scratch on 400 random networks, byte for byte.

## The protocol

A request is complete in itself: the area's states that differ from the file, the supply, and any stored layout. A layout records the states and the supply from which it was planned, so a host that has just started
plans only the difference, without following the log. For the same reason a coordinator can plan any area whose hosts fail.

The first request assumes that the supply has not changed, and a second one follows only if that was wrong. The summary does not depend on the supply, so there is never a third.
A host answers before its write is durable, and the coordinator writes the index meanwhile. So one area takes no more sequential writes than before.

| Option | Why not |
|---|---|
| Each area follows the log, and an offer names its layout instead of the version | The supply needs a pass up and down the tree before planning. An area without hosts would have no layout of the snapshot's version, from which its stale zones are listed |
| The coordinator keeps the graph without parameters, and areas only build the plans | It is still about 100 MB at 4 million buses, to be indexed at each start |
| Load neighbors' parts on demand | The area with the first source would have to search its whole island, which is the network |
| A host plans its whole area when it starts, and caches the result | 100 areas on one coordinator would take 7 s. The stored layout already is that cache |

A snapshot still has one commit, so it waits for the slowest changed area. That wait is bounded by the size of an area, and no longer by that of the burst.

## The element table

A coordinator validates each change, so it needs every element's component, tap range and areas. My first table stored runs of consecutive IDs, because I had seen the generator count them up. It then
permutes them. At 4 million buses every element was a run, and a coordinator needed 17 s and 950 MB. Varints in blocks of 64 take about three bytes per element, whatever the IDs.
That is the one structure of a coordinator that is proportional to the buses. Shards loaded on demand would remove it, but put a store read into every change.

## Results

At 400,000 buses on four shared cores, in three runs, a restarted coordinator has its model after 0.20 to 0.31 s instead of 0.67 to 1.10 s. Its peak memory is 63 to 66 MB instead of 220.
In the 5 s after a burst of 500 changes, each coordinator uses 190 to 290 ms of CPU instead of 550 to 590, and each of three area nodes 310 to 420.
At 4 million buses, [a review](limits-review.md) measured 2.4 s. There a burst of 500 changes still cost its snapshot for all areas.

## What I missed

`gridse estimate` reproduces an exported case bit for bit, and planned it without the areas. Two tests of another module showed a difference of 8e-6 pu after I had landed.

A coordinator planned an area itself when the host was slow. In a burst all hosts are slow, so it planned everything again and used more CPU than before. It now takes over early only while at most two areas are pending.

Models of 0.3.0 are divided when they are loaded, so an upgrade compiles nothing. With several areas, the first switch afterwards plans all of them, because their layouts record no states.
