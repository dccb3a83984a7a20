# An alarm cleared after a loss that outlasted the retention

**Cause.** A recovery is compared with the readings of the violation. Once those had expired, the fallback only asked whether the sigma was back. A pseudo value that keeps its meter's sigma passes that.

| Option | Verdict, by reasoning |
|---|---|
| Write causes at the first loss | Under a total loss no row is left to compare, and the later pseudo values are unknown |
| Demand a recovery from the measured readings alone, with every prior and impedance in doubt | Sound, but a feeder with only a head sensor would never clear |
| Store a count or a hash of the measured sensors | Dropouts change it in every snapshot, and one small permanent loss would hold the alarm |
| **Keep the readings themselves** | Chosen. The same comparison then applies |

**Fix.** When a snapshot that an alarm with missing data needs has passed half of its retention, the readings of its scope go into `KeptCauses.archives`. They are applied to the present plans,
so switching in between makes the comparison approximate, and rejected values are not kept. The half counts published time, like the retention.

**Remaining.** The sigma rule still applies if the retention is cut by more than half at once, or the snapshot stays unreadable for a minute after the recovery.
