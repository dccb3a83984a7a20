# Point map rows operated other elements after an activation

**Found by** independent testers (models-2, 3, 11, clients-2).

**How it showed.** A breaker opened the line that had inherited its ID, or set the wrong end of a reversed line. The meter of a load that had moved to another phase was discarded. The status was healthy each time.

**Cause.** A row compared its element's own name and external ID, as first read, and neither its sides nor its phases.

**Fix.** That check is gone. A map is parsed for the model that it was written for, and then again for the active one, with each row's element and sides taken from the [mapping](../element-mapping.md). Until then, frames name the earlier model, and the affected switches are unknown. A row without a successor is reported. A changed phase also makes a gateway parse the map again.

**Test.** `TelemetryActivationTest`: `RowFollowsItsRenumberedSensorInActivatedFiles`, `BreakerFollowsItsEndOfALineAndNeverOperatesTheLineThatInheritsItsId`; `PerPhasePointsTest.RowIsUnboundIfItsSensorMovesToAnotherPhase`.

**Cost.** After a renumbering each gateway reconnects once, and the held values of renumbered sensors end.
