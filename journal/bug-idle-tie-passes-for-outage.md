# A closed tie without current makes zones suspect

**Found by** a tester, as a lead of core10. Release 0.2.0 does not have it.

**How it shows.** Two feeders without load meters share their load so evenly that the sensor of their closed tie reads zero. Zones are then suspect with `switch_state`, although all states are right.

**Cause.** `compare_flow` took each neighboring feeder for loads that this one supplies. A zero flow into it then counted as an outage of the whole path to the tie, which no meter contradicted.

**Fix.** A feeder with a head supplies no other feeder, so its other borders are ties. They count as no loads, and the path to one is treated like a loop: it loses its supply only if two branches open, and so needs two zero readings.
That also covers a zero flow at the point where the two supplies meet.

**Cost.** An outage of that path with a single zero reading is no longer marked. It takes two unreported openings. The utility's own feeders keep the old rule, unless their ID is that of a branch in them.

**Tests.** The first two in `test_idle_tie.py` fail without the fix.
