# Copies return from their substitutes

**Problem.** With six stores that alternate between two control centres, the blobs of one centre's outage named three stores of the other. A reference is immutable and its stores were all active,
so the repair had nothing to do, and the status was healthy. The later loss of that other centre lost 11 to 18 acknowledged estimates in each of four runs.

**With sites** a substitute is used only if it keeps the copies as far apart. A dead site's store therefore stays in the reference, and the ordinary repair fills it. A reference that violates the sites,
because it is older than they are, is relocated by `locate_copies`. That choice now depends on the named stores instead of the digest while all of them are active, so the segment summaries stay comparable,
and a restart does not list every moved blob.

**Without sites** the cluster knows only the order of the stores.

| Option | Verdict |
|---|---|
| No substitutes | Two failed stores of seven would stop the feeders that name both |
| Name the usual stores and the substitutes in the reference | A new stored format for references and segment indices, and it would not help the blobs that 0.3.0 has already misplaced |
| Move every reference that today's placement would not produce | Adding a fourth store to three would copy two thirds of the history to it |
| **Derive the usual stores from the reference's first store** | Chosen. A reference is usual if the placement gives it among the stores up to its last one, which is true of every reference from before an addition. Otherwise the stores that the placement gives from its first store on hold it too |

The substitutes keep their copies, so nothing is ever deleted for a move, and writes and first reads still go to the named stores. The price is up to five copies for the blobs of an outage.
The status needed no new state: a returning store is unsynchronized until it has scanned the substitutes, whose inventories now list those blobs for it.

**What remains.** Without sites, the substitute for the last stores of the order can look like a selection from before their addition. Those copies stay, on neighbors in the order. And a store counts as
synchronized for four missed polls, so after a pause of 2 to 4 s the status can be healthy for about a second before the copies have returned. Neither affects a tolerated loss: each such blob has three machines.

**Tests.** `test_substitute_copies.py` repeats the loss on six machines: 0.3.0 answers 503, and this release the same bytes. `RedundancyTest` does so in virtual time for six and twelve stores.

## The rules in 0.4.0

Without sites, only the order of the stores says which ones fail together. So a store that returns also fetches the blobs that
went to its substitutes, and those have up to five copies until they expire.

A node that gets "not found" from two stores, and nothing from the third for about 400 ms, tells the coordinators. If the blob is a plan of a switched network, they plan the current version again.
