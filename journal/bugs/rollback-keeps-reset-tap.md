# A rollback did not restore a tap that the wrong model had reset

**Found by** black-box testing.

**How it showed.** A tap was changed to 7. A model with the wrong range -2 to 2 reset it to the file's 0, as documented. After the rollback it was still 0, and the busbar was 1.051 ± 0.005 pu for 0.963.

**Cause.** A rollback keeps the current states, and the reset is one.

**Fix.** The gateway follows each tap back through the models since the one that returns. If a range has reset it, and no topology change has set it since, the rollback restores the position from before the reset.
A change to the same position counts, so an operator can confirm the reset. The coordinator keeps a tap that moves while the model loads.
A rollback now parses each of those models, and reads their changes if a tap was reset. The range test is now in one place, `TapRange::contains`.

**Rejected.** Refusing an activation that resets a changed tap would break the documented replacement of a transformer.

**Test.** `test_tap_rollback.py`. Its three cases that expect a restored position fail without the fix.

At first the search ended at the newest model with an equal file, so uploading the right file before the rollback kept the reset. It now ends at the requested version, which the last case of the test shows.
