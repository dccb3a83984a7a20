# A report that was logged after a later entry counted as known

Found while designing the seeded telemetry test. A gateway reads the log, and is delayed before it sends its change. An operator's entry
for the same switch is recorded in between, and the older report then replaces it. Report and log agree, so nothing showed it.

The state now counts as unknown until the next entry or a later report. Restoring the entry was not built: a gateway would then log a
state that no device has reported.

Test: `SwitchReconcilerTest.StateIsUnknownIfAnOlderReportIsLoggedAfterAnEntry`. Cost: none.
