# A joint in all wires was taken for the fault of one channel

**Found by** the [review of the estimator per phase](../phases-review.md), as K34. This fix was partial, and [a hypothesis](hypotheses-of-one-phase.md) has replaced it.

**How it showed.** A sensor beyond the joint was off by 1.4, 7 and 4.4 σ. Magnitudes were 0.03 pu off without a suspect zone.

**Cause.** The rule for a common error needed two rejected phases, and 2 σ in all. But the wires carry different currents, so their drops differ.

**Fix.** A likelihood ratio replaced both conditions. Under a joint, each other phase has an error whose mean and sigma are half of the largest one. Otherwise it has noise, or a fault of its own. The prior odds are those of a joint over those of a sensor fault, or lower if other readings make the table sure of that fault.

| Variant | Joints that mislead despite a rejection: seeds 0 to 29 | Seeds 100 to 159 | Mean suspect share in 18 field cases |
|---|---|---|---|
| Before this fix and [that of K33](backfed-conductor-not-suspect.md) | 3 | 9 | 1.2% |
| The ratio at fixed prior odds | 0 | 2 | 1.6% |
| The ratio, with lower odds if the table is sure of a sensor fault | 0 | 4 | 1.5% |

Fixed prior odds were not kept. They made a zone suspect in every snapshot for a faulty sensor, and so raised `test_field_conditions[12]` from 1.6 to 4.0%.

**What remains.** In seeds 133 and 154, the rejected sensor has one phase. The error bars cover its error in the other phases, but a wire with a larger current drops more, and a reading of another phase that is 2 σ off counts as a confirmation. That needs a hypothesis with several wires in the table. Seeds 112 and 152 mislead because of the lower odds.

**Test.** `test_error_bars_of_all_phases_cover_a_joint_above_a_rejected_voltage`. Seed 154 is its expected failure.
