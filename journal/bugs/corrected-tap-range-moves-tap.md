# Correcting a tap's range moved the tap

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** A file had `tap_pos` 7 with the wrong range -2 to 2. Activating the corrected range set the tap to 2, which no file or change had, and the reply listed nothing.
The busbar was 1.026 ± 0.005 pu for 0.964.

**Cause.** The planner clamped the position when it read the file, and retained that. The gateway's difference used the file's position.

**Fix.** The planner keeps the file's position, and only the branch model clamps it. A stored change omits a position outside the range, because it would not parse.
Inferring the file's position from a clamped one was rejected: an operator's change to 2 would look the same.

**Test.** `ModelTransitionTest.CorrectedTapRangeKeepsThePositionOfTheFile`.

**Cost.** None.
