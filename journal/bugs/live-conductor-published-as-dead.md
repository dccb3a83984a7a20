# Live conductors were published as 0 pu

**Found by** an independent tester, from public bug reports, as reported-1 and reported-3.

**How it showed.** The secondary of a bank whose star point is conductor 5 was `deenergized`. So were two phases at 0.5 pu behind a delta-wye transformer with a reported open conductor. Their voltmeters made the zone suspect, and raised no alarm.

**Cause.** A coil was excited if two of its conductors were energized, or one if the other was number 4. Every conductor that this rule did not reach counted as 0.
The rule also had the opposite error: an energized neutral alone excited a coil, so a dead phase with a transformer to that neutral counted as live.

**Fix.** Only a coil's phases excite it, and a conductor above 3 is a star point beside one of 1 to 3. Of the other conductors, `conductors/backfeed.h` finds those that a leg, a coil or a capacitance ties to a live phase.
They have no value, or that of their own voltmeter, which the alarms then judge. A study withholds them too.

**Options that were only reasoned through.**

| Option | Why not |
|---|---|
| Estimate backfed conductors like the others | Their voltages follow from the ratios of the loads' impedances, which priors of constant power do not describe. The no-load voltages that scale all rows do not follow the switching |
| Decide by a power flow | It costs a solution of the whole network at each switching, and holds only for the specified loads |

**What remains.** The flows omit the power of backfed loads. A backfed conductor at a zone's border has no value although it has a voltmeter.

**Tests.** `tests/system/test_energization.py`, with OpenDSS as the truth. Two tests of `test_phase_exactness.py` required `deenergized` for a backfed conductor, and now require its magnitude.

**Cost.** One more pass over the conductors at each switching of a per-phase network with a de-energized phase. A plan with a backfed conductor gets the column `conductor_is_backfed`; other plans keep their bytes.

**Later (K282).** Any shunt had grounded a star point, and any load a phase. The tracer now compares admittances at the specified powers, so a star behind a large reactor and a lightly loaded cable are backfed.
The supply tracer also took each coil of a floating wye-delta bank as excited by one phase, and so the open phase as supplied from the secondary. A star point at which only transformers end now excites its coils only with all of their phases.
That needs no knowledge of the groundings: one with a line, a shunt or a load keeps the earlier rule, even if it floats too. So does the power flow, which solves that circuit.
