# A single-phase load out of service refused a CIM file

**Found by** an independent tester.

**How it showed.** An `SvStatus` with the load's only phase and `inService` false gave "must be the same for all of its phases".

**Cause.** The check required three states, whatever the equipment's phases.

**Fix.** It also accepts one state for each of the equipment's phase objects. A transformer with fewer than three phases has none, and is still refused.

**Test.** `disable_single_phase_load` in `test_import_cim.py`.

**Cost.** None.
