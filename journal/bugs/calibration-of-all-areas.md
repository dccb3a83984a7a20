# Each worker loaded the calibration of the whole network (K99)

**Found by** the run of 4 million buses on 50 machines. [Its entry](../where-the-time-goes.md#why-the-plans-were-not-covered) has the diagnosis and the rejected options.

**Cause.** Only the proposals list their elements. A plan that its neighbors' entries did not cover searched all entries: 195 MB per worker, which stopped publication for good.

**Fix.** Switching moves no element to another area. So each entry of the index names its areas, and the model version for which they hold. The search ends at the plan's area.

| Source of an entry's areas | Cost |
|---|---|
| A round: the area of the job | None |
| An activation, or a rollback to another model's calibration: `CalibrationLocator` looks up each element in the new model's parts, before the version is appended | Each coordinator reads all proposals once. Other changes wait meanwhile, as they do for the activation's plans |
| An entry of 0.2.0 or 0.3.0: the first round whose job covers it | One version |

An entry with another model version is a candidate everywhere. So a failed read during an activation costs time, never a wrong estimate.

The design had proposed one map from old to new areas, which reads no proposal. I did not build it: an element that one model lacks and a rollback restores is in no such map,
and the table of elements has no areas for nodes and sensors.

**Result.** The bytes of proposals that the busiest worker has loaded, in `CalibrationLoadTest`. Every second substation has a faulty meter, and each area has one worker.

| Areas | 12 | 48 | 12, then an activation | 48, then an activation |
|---|---|---|---|---|
| Before | 3,995 | 14,245 | 7,990 | 28,490 |
| With areas, without `CalibrationLocator` | 1,622 | 1,774 | 3,995 | 14,245 |
| With both | 1,622 | 1,774 | 1,622 | 1,774 |

At [4 million buses](../where-the-time-goes.md#7-50-machines-of-8-cores-with-the-calibration) the median worker read 16 MB, and two calibrations took effect without a late snapshot.

**The same kind elsewhere.**

| Place | Before | Now |
|---|---|---|
| A worker's selection | On the main thread, and repeated for each plan whenever an alarm changed the kept causes | In compute tasks, once per plan and calibration |
| A worker's compilation of a new calibration | Queued all its plans ahead of the passes | One task per core at a time |
| `/findings`, if an entry with findings is partly replaced | All proposals | That entry, and the later ones of its areas |
| `/weights?area=` | All proposals | Those of the areas |
| The index, 270 kB at 4 million buses | Each worker loads it | Unchanged |
| A round's jobs and states | One coordinator has those of all groups | Unchanged |

The simulator's check that an activation keeps the calibration compared digests. It now compares the indices without their areas. Its reference estimate still applies all proposals, so a wrong area is a violation.
