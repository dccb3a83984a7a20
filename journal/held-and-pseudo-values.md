# Labelling held values and pseudo-measurements

## Problem

Real feeders are unobservable without slow meters and load profiles, but the service promises that nothing is silently
filled in. Readers need to know how much of a zone is not a measurement of this snapshot.

## Where the label lives

| Option | Verdict |
|---|---|
| A stream or a sensor is declared pseudo in the network | Fails for a meter that is measured, then held, then replaced by its profile |
| Readers derive the shares from the stored inputs | Every read would load the inputs, about 2.5 MB per Cuvara snapshot, on the path to the reader |
| Each reading carries its origin; the worker puts two numbers per zone in the shard | Chosen. A slice without labels and a share of 0 take no bytes |

The origin is part of the frame digest, so two frames that differ only in a label conflict. The stored inputs keep it per
reading, and an audit reproduces the shares.

## What "how much" means

A count of readings misleads: fifty load profiles behind exact meters change nothing, and one held flow can determine a
whole lateral. The leverage of a row, one minus its normalized residual variance, is already computed for the bad-data
test, and leverages sum to the number of unknowns. The share is the labelled rows' part of the zone's sum. In the system
test, one phasor and one held meter determine four unknowns, and the share is 0.5.

It does not show that a zone's borders rest on a neighbor's pseudo-measurements; only the buses' sigmas include that.

## The wider sigma

A constant factor treats a 2 s old value like a 15 min old one, so the variance grows linearly with age, as for a random
walk. Age is rounded up to whole periods. Otherwise two gateways that stamp a message 1 ms apart would compute different
sigmas, and report a conflict at every snapshot. The defaults (a drift of 3 sigmas, 30% for a pseudo-measurement) are
judgement, not fitted to data. Synchronized angles are never held: at 0.05 Hz off nominal they turn 36° per snapshot.
