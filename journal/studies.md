# Studies

## The problem

A power flow of an exported case was over 3 σ from its own estimate at 75% of the preset's buses. With the estimated loads and the
calibrated network, an earlier trial still had 32%. The estimator lets each branch have its own error, so no model with the stated parameters has the estimate as a solution.
A study that starts 0.004 pu off cannot show a tie's effect, which is typically 0.0003 pu.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Two ordinary power flows, and their difference added to the estimate | The current through a closed tie follows from the voltage across it, which that base case has wrong |
| The remaining current at each node as a constant injection | A branch's error is a large pair of opposite currents. It would stay when the branch opens, and would not vanish in an outage |
| Fit impedances and ratios | Gives a plain network, so the export uses it. RMS 3.3e-4 pu, 0.13% of the buses beyond 3 σ, the worst 0.024 pu in a part whose sigmas reach 0.015. A line without current cannot express a voltage difference |
| **Add `r Uᴴ / |U|²` to each element's matrix, for the residual currents r** | Exact to 1e-11 pu at 40,000 buses. It is linear, so it needs no angle frame, and it is the same code for any number of ports |

## What the estimate leaves open

- Stale and unobservable buses are filled in by a power flow with all known phasors fixed. Its border flows differ from the estimated ones, and shunts take the difference.
  A change outside such a part depends only on its total, which is estimated. A change inside would rest on specified powers, so it is refused.
- Two substations without phasors each have the angle 0. A closed tie between them carries a current that depends on the true difference. Refusing would make the commonest study
  impossible on most networks, so the result uses the sources' `u_ref_angle` and says so.
- Fixing two conductors that a link joins put 2 on the solver's diagonal, which halved their voltage. No earlier caller had done that.

## Per phase

The same code takes the conductors' voltages and the ports' currents. Its first run was 3.4e-3 pu from the estimate without any change: a plan has one pin per winding at a transformer's star point,
the last overwrote the others, and only nodes had a shunt for the remainder. Now a star point's current is 0, and every conductor has that shunt.

## Time

Closing a tie of the preset, through the Python client on a busy machine: 421 ms for the first study, which parses the model, and 173 to 242 ms for the next seven, with a median of 209.
The goal was 200. The profile is flat: two circuits, two factorizations and the tables, mostly lookups by ID.

On an idle machine, `benchmarks/study_latency.py` gave medians of 202, 222 and 256 ms at `aafd80c7`, and 21 to 27 ms at 2,000 buses. About 30% of the CPU time is cache misses in `ElementIndex`, whose IDs are scattered.
Wall times on the busy machine could not resolve the changes below, so each is given as a share of the study's CPU time, normalized by the functions that did not change, in two alternating pairs of profiles.

| Change | Gain | Verdict |
|---|---|---|
| The elimination keeps up to four neighbors without an allocation, and takes isolated vertices without the queue | 1.8%, and the allocator's part | Kept |
| Whether a bus has a magnitude is computed once per node, not per terminal; a radix sort of the IDs | 1.4% | Kept |
| A radix sort of the whole rows | A loss: the rows are large, and the sort took 4% | Dropped |
| A hash map of the sinks; two lookups of each node in one loop | None | Dropped |

In all, the profiles fell by 7 and 13%. A cache of the base case would shorten a second study of one estimate, but a live estimate is replaced every 2 s, so it would gain mostly in the benchmark.
What stands in the way is that the plans, the network and the circuit refer to each other by ID.

On the preset under field conditions, the power flow of an exported `power_flow.json` was within 3 σ of the estimate at 99.9% of the buses, and that of `input.json` at 25%.
