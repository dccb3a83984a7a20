# A study omitted violations that got worse, and unbalance

**Found by** independent testers (view-1, workflow-4). Release 0.4.0 has it.

**How it showed.** The console's preview named 0.886 pu, and a bus then read 0.814. A tap change without a listed violation raised an unbalance alarm at 27 buses.

**Cause.** Only limits that the estimate did not pass were listed, and only for loadings and voltages to ground.

**Fix.** `study_violations.cpp` compares the alarms' own quantities, lists those that get worse, and lists separately those whose error bars reach a limit. The preview shows the present value too.

**Test.** `test_worse_and_possible_violations_are_listed`, `test_per_phase_study_without_load_meters`, and in a browser `test_study_shows_a_violation_that_gets_worse`.

**Cost.** `violations` has more rows and a column `sigma`. The response has a further table.
