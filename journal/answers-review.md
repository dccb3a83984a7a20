# A review of the block smoother for laterals of several conductors

This review is independent of the implementation. `gridse estimate --three-phase` ran on 11 imported circuits, with neutrals, delta windings, floating stars and a ring. Each had zones of 1, 4 and 1,000 buses, and four sets of readings:
exact, noisy without phasors, 35% missing, and 3% gross errors. The 132 results were compared with those of f0a576c7 and with the power flow.

None crashed, and none had more misleading values. Two without any fault, with zones of one bus and missing readings, became wholly suspect, and were up to 0.11 pu off instead of 0.004.
That was traced to the whitening of a junction, and fixed with a test. This review covers neither the fix nor the changed unit tests.
