# Readings reached other sensors after a renumbering

**Found by** a reviewer and two independent testers (models-8, models-9, faults-4).

**How it showed.** Frames that were accepted before an activation, or sent with the old IDs after it, were published with each reading on a neighboring meter. So were frames without IDs, if the stream kept its list of IDs.

**Cause.** Kept bodies were decoded again by their raw IDs. The vacated IDs counted as removed sensors and were ignored, and a stream counted as unchanged if its IDs were.

**Fix.** A frame carries the model whose IDs it has: the one that its source names, or the one under which it was accepted. Its IDs pass through the [mapping](../element-mapping.md). A frame that names none is refused if it fits another model with other sensors. Streams are compared through the mapping.

**Test.** `RenumberingTest`: `AcceptedFramesKeepTheirSensors`, `FrameIsTranslatedFromItsNamedModelAndElseMustFitOnlyTheActiveOne`, `StreamWhoseSensorsExchangeTheirIdsHasChanged`.

**Cost.** After a renumbering, a source whose frames fit two models must send `model_version`. That includes whole frames of a stream that has only lost a sensor and closed the gap.
