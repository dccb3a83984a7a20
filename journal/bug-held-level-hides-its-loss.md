# Open: the loss of another feeder's held voltage clears an alarm

**Found by** a tester, core13-2. Release 0.2.0 has it too.

**How it showed.** During an undervoltage, the only voltage reading was a correct held value in another feeder of the busbar. When a pseudo value replaced it, the alarm cleared at a true 0.89 pu.

**Cause,** from reading the code. `solve_scope` takes no level from another feeder's held voltage. So the violation stores the whole exposure of an unmeasured level, 0.1 pu, which the loss cannot increase.

**Test, expected to fail.** `test_pseudo_voltage_in_another_feeder_does_not_clear_an_undervoltage`.
