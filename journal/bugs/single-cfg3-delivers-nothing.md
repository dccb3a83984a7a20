# An unsolicited stream with a single CFG-3 delivered no scaled channel (partly open)

- **Found** as a cost of [an earlier fix](unsolicited-type-from-timing.md). Release 0.2.0 read it.
- **Cause.** A stream with both types can start with the same frame, and its point map may then contain the scales.
- **Fix.** The frames cannot decide that, but a row often can. If it has no ratio, and no other unit would explain the scale, it is right only with CFG-3,
  and uses the first one at once.
- **Open.** With a scale of 1000, `kW` is right for a device that counts in W and a map for CFG-2, and also for a device that counts in kW and a map for CFG-3. A ratio or an
  angle offset is ambiguous in the same way. The frames and the files are equal, and the right values differ, so those rows need `configuration`, as the changelog says.
- **Tests.** `UnsolicitedStreamTest.SingleConfiguration3IsUsedByARowThatCannotIncludeItsScale`, and `DISABLED_OnlyConfiguration3IsUsedAtOnce` as the expected failure.

The unit tests of the fix fail with its lines reverted.
