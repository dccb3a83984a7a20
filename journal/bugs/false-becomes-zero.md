# The last will `false` was read as the value 0

- **Found by** black-box testing. On a plain topic, it held a load of 300 kW at 0, and moved a tap from 2 to 0.
- **Cause.** A boolean counted as a number for every row.
- **Fix.** For a measurement or a tap it is invalid, like any other word. `true` in place of a plain measurement is a heartbeat, as it is in place of JSON.
- **Cost.** A device that sends a tap of two positions as a boolean must send numbers, as the changelog says.
- **Test.** `CollectorTest.BooleanIsNoMeasurementOrTap`, which fails without the fix.
