# A renumbering moved corrections to other elements, and deleted all load profiles

**Found by** a reviewer and three independent testers (faults-2, models-6, models-12, workflow-12).

**How it showed.** A learned tap applied to another transformer, 9 sigma off without a flag. Any element without a predecessor, even a sensor, deleted all load profiles.

**Cause.** Calibrations and kept causes were applied by ID. Profiles had their own test for a renumbering.

**Fix.** The coordinator rewrites all three through the [mapping](../element-mapping.md) before it appends the activation, and a restored calibration likewise. The calibrators' evidence starts again after a renumbering.

**Test.** `CalibrationTest.EntriesFollowTheirElementsThroughARenumberingAndARollback`, `LoadProfileApiTest.ProfileFollowsItsLoadButNotItsFreedId`, `RenumberingEquivalenceTest`.

**Cost.** A renumbering reads all those blobs and stores the changed ones, while topology changes wait. `CalibrationStates` has a `model_version`.
