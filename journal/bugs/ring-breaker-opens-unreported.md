# An open head breaker of a ring gets both head sensors rejected

**Found by** black-box testing. Release 0.2.0 has it too, after a few suspect snapshots. **Open**, and no fix has been tried.

**How it shows.** A closed tie joins two feeders of one busbar, whose loads are metered. One head breaker opens unreported. Both good head sensors are rejected, and voltages are 9 σ off without a suspect zone, in 24 of 24 estimates.
A loading of 1.28 is published as 0.64, without an alarm. Between two substations, voltages are up to 0.025 pu or 15 σ off.

**Likely cause.** `has_open_loop` and `has_open_parallel_branch` count within one feeder or child, and two rejections are no cluster.

**Test.** `test_open_head_breaker_of_a_ring_gives_no_misleading_voltage` in `test_feeder_pairs.py` is a strict expected failure. Its control reports the opening.
