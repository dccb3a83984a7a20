# Moving the telemetry to other gateways dropped all held values (clients-6)

**Found by** an independent tester, who changed `gateways` from 0 and 1 to 2 and 3.

**Cause.** A new gateway asked only the new list for values, and a leaving one discarded its own.

**Fix.** A gateway also copies from those that the activation has removed, until the copy is complete or they have not answered for 10 s. A removed gateway keeps its last values, and answers a successor that loads late.

**Cost.** That gateway holds those values in memory until the next activation. A successor that restarts before it has copied them no longer knows its predecessors.

**Tests.** `TelemetryHandoverTest`.
