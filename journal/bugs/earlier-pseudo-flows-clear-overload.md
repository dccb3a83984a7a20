# An overload that began under pseudo flows cleared when its meters stopped

**Found by** black-box testing. Release 0.2.0 has it too.

**How it showed.** Six of eight overload alarms cleared when the load meters turned to pseudo values too.

**Cause.** The meters had contradicted the pseudo flows, whose shift made the stored exposure large. That shift ended with the meters, and offset their loss.

**Fix.** For a loading, a decrease of the other errors no longer offsets the growth of the loads' errors.

**Test.** `SmallerShiftByPseudoValuesDoesNotOffsetALoss`, which fails without the fix.
