# The status was healthy although no telemetry was read, or one site read all of it

Found by an independent tester.

A restore as the manual printed it had no `--telemetry`, so no gateway used the backup's activated files (operations-4). The status now says so: as a problem while nothing is published, and otherwise
as a warning. Connecting unasked was the alternative, but the rehearsal of a restore would then displace the running cluster from its outstations.

The assessment of a loss counted any gateway as a survivor (operations-6). A machine or site with all gateways that read sources is now a risk, which `GridseRedundancyLost` covers.

Tests: `tests/system/cluster/test_telemetry_risks.py`.
