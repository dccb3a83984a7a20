# With ten areas, 9% of the preset was suspect (flags-2)

**Found by** an independent tester: 631 to 713 of 6,964 zones at 400,000 buses, against 27 to 47 in one area. `gridse estimate` with the cluster's areas showed 340 to 397 on the recovered work.

**Cause.** Three contradicted rows around a border suggest a wrong switch state. A level counted all contradicted rows of a child for all of that child's borders, which is right for a feeder.
But a region passes on its eight most doubtful flows, chosen from thousands, so the root found 3 to 7 faulty sensors in each half of the network. It then took every border of that half for contradicted,
and every feeder below its busbars covered a shift of 0.015 pu. A discount for the usual faults assumed that these rows were an unbiased sample.

**Fix.** A feeder's rows are counted where the feeder is a child: its group counts them on the way down, those that it deferred included. Higher levels count a row only for its own branch, so that the other side of a tie learns of it.

| Suspect buses, %, at 80,000 buses in eight areas | One area | Before | Only areas and regions count by branch | Groups too (chosen) |
|---|---|---|---|---|
| `harsh`, seed 2 | 2.0 | 6.4 | 4.7 | 2.0 |
| `field`, severity 3, seed 4 | 1.4 | 2.4 | 2.4 | 1.4 |
| `field`, dense meshing, seeds 1 and 3 | 3.4, 0.6 | 6.5, 1.4 | 5.6, 1.4 | 5.6, 1.4 |

On 720 events in two areas, the misleading scenarios stayed at 0 / 0 / 11.7% for dense / sparse / SCADA metering. The cause was named in 87.8 / 56.1 / 29.4% instead of 88.9 / 57.2 / 30.0%.

**What remains (K190).** Dense meshes, and events with sparse metering (5.0% false flags against 2.1%), still have more suspect zones in areas. Limiting the shift of a contradicted drop to its branch changed neither, and was not kept.
The next guess is that a group cannot widen the sigma of a bus on its border, whose zone is then suspect instead.

**Test.** `test_offline_areas.py::test_areas_make_no_more_buses_suspect`.
