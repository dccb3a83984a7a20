# A study reported another solution of the power flow as a change

**Found by** an independent tester.

**How it showed.** On pandapower's CIGRE HV benchmark, a study without changes was 1.4 pu from its exact estimate, with 16 violations and no assumption. A sag to 0.4 pu became 0.6.

**Cause.** With constant powers there are several solutions, and the fixed-point iteration reaches only a stable one.

**Fix.** The base case is solved without changes, and the buses that it does not reproduce have no value, with an assumption. Starting from the estimate would not help, because any change leaves an unstable solution. Constant impedances diverge there too, since the balanced matrix has no loads.

**Test.** `test_study_withholds_buses_whose_power_flow_has_another_solution`.

**Cost.** One more power flow per study. A transmission grid that rests on voltage control gets few values instead of wrong ones.
