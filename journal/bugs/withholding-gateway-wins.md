# A gateway that withheld a PMU won without its phasors

- **Found by** black-box testing.
- **Symptom.** After one gateway missed 7 s of an unsolicited stream, 22 estimates lacked the PMU.
- **Cause.** After three snapshots, its points counted as stopped, and that frame left first.
- **Fix.** A withheld block counts as an arrival, so the frame waits. If both gateways withhold a PMU, its stream takes the whole wait meanwhile.
- **Test.** `CollectorTest.KeepsWaitingForAPmuWhoseBlocksAreWithheld`.

The unit tests of the fix fail with its lines reverted.
