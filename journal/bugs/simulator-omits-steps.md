# The simulator recomputed an estimate without its steps

**Found by** the CI: seed 581 of 1,000 violated `provenance`, with a feeder that differed from its recomputation. The steps' author had run 120 seeds, none of which has one.

**Cause.** The checker builds the readings from the frames that were sent. A [step](../events-without-evidence.md) follows from earlier frames, and is only in the stored inputs. The product was right: with the stored steps, the bits are equal.

**Fix.** The checker applies them, and counts the slices that have one. It does not verify that a step is justified; the promise checker does so for power sensors.
