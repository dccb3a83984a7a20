# A rollback does not restore a tap that the wrong model has reset

**Found by** a tester, operator6-6. **Open.**

**How it shows.** A tap is changed to 7. A model with the wrong range -2 to 2 resets it to the file's 0, as documented. After the rollback it is still 0, and the busbar is 1.051 ± 0.005 pu for 0.963.

**Cause.** A rollback keeps the current states, and the reset is one.

| Option, none built | Objection |
|---|---|
| Restore the last position outside the active range, unless a later change set the tap | If the tap has really moved to 0 meanwhile, an operator had no reason to enter that. The rollback would then set a wrong 7 |
| Refuse an activation that resets a changed tap | It breaks the documented replacement of a transformer |

**Test.** `test_tap_rollback.py`, an expected failure.
