# The current of an ungrounded shunt was slightly wrong

`gridse estimate` divided the power of a star leg by the phase's voltage to ground, although the leg ends at a floating star point. The error was 2e-4, relative.
It showed when the cluster's flows, which use the leg's own voltage, were compared with the offline ones. Both now use `results/zone_phasors`.

Test: `check_flows` in `tests/system/cluster/test_three_phase.py`.
