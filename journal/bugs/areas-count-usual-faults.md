# With several areas, usual sensor faults made 14% of a dense mesh suspect

**How it showed.** Four networks of 40,000 buses with dense meshing, under field conditions, had 0.9% suspect buses in one flat solve. In four areas they had 14%, and 10% with release 0.3.0. No error was larger.

**Causes.** A cluster of rejections at a border is judged as if about eight readings had been tested there. That fits a feeder. A substation or an area tests many more, and its count goes to all of its borders.
And a node of the reduction tree eliminated every flow. One area kept two phasor currents that only its neighbors could refute, and the root then found contradicted ties.

| Change, each with those above | Suspect buses |
|---|---|
| None | 14.1% |
| A group's or area's own count omits the faults that are usual among its readings | 9.6% |
| A tree node sends up its eight most doubtful unchecked flows | 5.2% |
| The next level's count of such a child's rows omits the usual faults too | 0.9% |

Sending up all flows did no better than eight. Sending only those whose fault probability had risen missed the two currents.

**Cost.** With an unreported switch or tap in each snapshot (48 networks of 12,000 buses in three areas), the misleading share stayed 0, 0 and 7e-5 for dense meshing, normal meshing and sparse metering.
At 4 million buses the factors of the upper nodes grow by 20 to 27%. The slowest nodes of the tree took 144 to 193 ms, against 131 to 141 ms, on a loaded machine and not alternately.

**Test.** `test_scattered_sensor_faults_make_few_buses_of_a_dense_mesh_in_areas_suspect`.
