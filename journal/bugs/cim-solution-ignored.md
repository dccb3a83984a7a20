# A CIM import ignored the file's solution

**Found by** an independent tester.

**How it showed.** `SvSwitch.open` and `SvStatus.inService` were only listed as ignored, and the comparison called the solution of its own translation "the source's".

**Cause.** No reader took those classes or `SvVoltage`.

**Fix.** They are read. The comparison uses the magnitudes of `SvVoltage`, and otherwise names the translation. No public file of ours has `SvVoltage`, so the test writes OpenDSS's solution into an export.

**Test.** `test_comparison_uses_the_solution_in_the_file`, and `add_solved_states` in the same file.

**Cost.** None.
