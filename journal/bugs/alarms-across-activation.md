# An activation cleared, moved or doubled alarms

**Found by** an independent tester (models-5); J23.

**How it showed.** An alarm whose meter was lost cleared when the next model renumbered or replaced that meter. An alarm whose buses were renumbered passed to other buses.

**Cause.** Open alarms, and the snapshots and archives that they are compared with, were paired with the present by ID.

**Fix.** Each area's state records its model, and passes through the [mapping](../element-mapping.md) at the first estimate of the next one. Earlier snapshots, archives and the alarms of other areas are translated when they are read. A sensor that has replaced another at its terminal is compared with that one. Two first attempts failed their tests: without the other areas' alarms, a renumbering that reordered the areas doubled alarms; and moving only the causes to a new meter held its alarm for ever.

**Test.** `RenumberingEquivalenceTest`, `ReplacedMeterTest`.

**Cost.** `AlarmState` and `ArchiveLocation` have a `model_version`, and an archive has its sensors' terminals. Cleared alarms keep the IDs of their time.
