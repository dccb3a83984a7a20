# An opening above all generators of a feeder raised no alarm

**Found by** an independent tester, in a review of the [fix for generators that stop together](generator-stop-raises-opening.md). It is a regression of that fix (K280).

**How it showed.** A line opened by day above all metered generators of a feeder. Under an ammeter or a closed tie, none of 4 cases raised an alarm. Release 0.4.0 raised all 4.

**Cause.** The alarm needed evidence for the opening: a power flow outside a loop, or other generators that still ran. Without any evidence, the stop was taken as certain.

**Fix.** The alarm is now omitted only on evidence for the stop: generators that stopped elsewhere too, or a flow above whose unmetered load is unchanged. Otherwise it is unconfirmed.
Ammeters count too. To refute an opening, their reading is solved for a load with the specified power factor, if that has one solution. To confirm one, it must fall below what unchanged loads of any power factor allow.
The specified power factor is not used there, because a cable's charging current would make an unchanged load seem to fall.

**What remains.** The dead buses keep their voltages without a flag (K280). The estimator sees one snapshot, which reads like idle generators and smaller loads. Covering that flags every night again. A fix needs the earlier readings as an input of the estimate.

**Tests.** `GeneratorStopTest` and `AmmeterStopTest` in `tests/unit/alarms/outages_test.cpp`. `test_outage_of_all_generators_is_covered` is the expected failure.

**Cost.** A real stop raises an unconfirmed alarm if all stopped generators are in one section and no flow above can tell, as beyond a closed tie. No format changes.
