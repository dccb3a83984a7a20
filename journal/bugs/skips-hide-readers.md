# Overloaded gateways kept delivering late estimates to subscribers: fixed in part

**Found by** black-box testing.

**How it showed.** A reader waits on `/v1/snapshots` and then reads the outcome, as `Client.subscribe` does. During an [overload of the gateways](overloaded-gateways.md),
it got a late estimate after every few skips.

**Cause.** A query was registered only for an undecided snapshot or an estimate. After 6 s of skips the gateways seemed to have no readers, and reported a timely delivery.

**Fix.** A request for any snapshot registers its query, by one rule for reads and event streams. Keeping queries throughout the skips was rejected, because the skips would then outlast the last reader.
Cost: those late estimates are now skipped.

**Test.** `GatewayOverloadTest.ReadersOfDecidedSnapshotsGetSkipsInsteadOfLateEstimates` published 4 of 12 snapshots late without the fix.

## A second cause

One fast partial estimate ended the overload, and with it the commit's wait for a gateway. The next complete estimates were then late, by up to 17.7 s on real processes.
The wait now lasts until a timely delivery has confirmed the recovery. Cost: one more commit after an overload waits for a gateway's heartbeat.
Ending the wait only with a publication was tried and removed: an estimate that is always finished just before the cutoff could then never end it.

`DeliveryTest.FailedRecoveryPublishesNoLateEstimate` published 3 of 8 snapshots late without the fix.

## Still open

The reproduction script still fails: in one run with both fixes, a reader was up to 48 s behind. Other tests overloaded the same cores, so it was 20 s behind before the gateways were limited.
A reader that has fallen behind gets old estimates from the slower bulk queue, which no delivery report covers.

The faster gateway sets the pace. In the reproduction script, with 120,000 buses and a duty cycle of 0.055, the other was 5 to 15 s behind. Counting the slower one would let one faulty machine
cause skips. Expected to fail: `SlowerOfTwoOverloadedGatewaysHasABoundedBacklog`.
