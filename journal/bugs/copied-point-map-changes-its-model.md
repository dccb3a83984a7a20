# A copied point map switched other elements

Found by an independent tester. Two lines exchanged their IDs in an activation, and the rows of the gateways' own point map followed them. After a restore, `reconfigure --replace`,
a restart of `gridse up --telemetry` or a `cp -r` of its directory, the east breaker opened the west line, under a healthy status. So it did after `points export` and `points activate` of an unchanged map.

## Cause

A point map names no model. The gateway took the model of the file's modification time, which each of those copies resets. An activation took the active model.

## Fix

The first gateway that binds an own map records its model in etcd, under the map's digest, and a backup has those keys. The modification time now decides only for a map that the cluster has never run.
An activation of a known map is refused if a row has since followed its element to another ID or end.

| Option | Verdict |
|---|---|
| Keep the modification time in each copy | Not built. It does not cover `cp -r`, and gives the old IDs to a new map that a converter wrote before the activation |
| An activation of an unchanged map keeps its model | Not built. It would silently ignore the operator who activated a map before its model, and repeats that to correct it |

Cost: one etcd key per distinct own map, and one read when a gateway starts. Activating an unchanged map after a model parses the network up to three more times.
A map that is edited but keeps the old IDs is still read with the active model's, as the manual says. So is any copy whose cluster has not yet run on this release.

Tests: `tests/unit/api/point_map_copy_test.cpp`, and `RestoreKeepsAcceptedLossesAndThePointMapsModels` in `backup_test.cpp`.

Open, as K635: a second tester activated map A, a renumbering, map B and then A again. That was accepted, and the east breaker opened the west line, because an activation records no digest.
Reading every earlier map would make an activation's cost unbounded. The activation should write the map's key; that was not tried.

## The first start after an upgrade

The same tester upgraded a renumbered 0.4.0 cluster of `gridse up --telemetry`. That start rewrote the map before its model was recorded, so the east breaker opened the west line under a healthy status.
`gridse up` no longer rewrites an unchanged map. Test: `test_restart_keeps_the_modification_time_of_an_unchanged_point_map`.
