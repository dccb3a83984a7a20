# Learning the tolerances

## Problem

Tolerances that suit a real grid make an exact one several times less accurate, and nobody should have to declare which they have. An exact
model must reach 1.1 times WLS from the first snapshot. [live-tolerances.md](live-tolerances.md) covers the cluster's part.

## Method

Each row's leave-one-out residual exists already for the fault test. From it, the derivative of the marginal likelihood by each tolerance is
a sum over rows, so zones send six numbers per tolerance. The step is Newton's. The exact information needs the covariance
between rows, which no level has. The rows' own terms bound it from below, and the scatter between zones estimates it.

## What failed

| Symptom | Cause | Change |
|---|---|---|
| On an exact model a tolerance shrank in every round without reaching 0, and each step would be a topology version | Near 0 the likelihood is flat | Try 0 once the readings exclude the starting value and cannot tell the present one from 0 |
| A small real tolerance alternated with 0 | At 0 the evidence is significant, and at the optimum it is not | The learner remembers that 0 was refuted |
| The shared resistance error ran to −0.5 | Lines in series, and zones in series, measure one sum. The information was too low, so the steps diverged | The secant over the last step bounds the information, and a step is at most 0.05 (`c3a6f50`) |
| One wrong switch state on a small network became a large tolerance | One error can carry the whole sum | Beyond its starting value, a tolerance needs many measurable errors, and suspect zones do not count |
| At severity 3, one of ten networks kept the starting values, with 76% of its buses suspect | Those values made every zone suspect, so by the previous rule nothing counted | Suspect zones' sums are kept apart, and used when most feeders are suspect |

[misleading-values.md](misleading-values.md) has the later changes for taps and for small tolerances.

The first snapshot takes 3 or 4 rounds under field conditions, and up to 9 with held readings.

## Limits

A network of a few dozen buses cannot judge most tolerances, and keeps the starting values. With sparse metering that holds up to some thousands of
buses: at 800, the intervals of an exact model cover 98.9%. `learn_variance` has more branches than the design hoped for.

## The rules of release 0.4.0

Each snapshot gives the derivative of its marginal likelihood by each tolerance. A Newton step follows when that is significant over the last eight snapshots.
A tolerance that the readings cannot judge keeps its starting value.

- A real grid has all errors of equipment, so `ratio` and `instrument` shrink only to their optimum plus 1 σ, `impedance` to its optimum plus 3 σ, and each by at most half in a step.
- They become 0 only if the readings favor an exact model by odds of 55 together. `impedance` and `ratio` each need those odds on their own too, times the number of snapshots.
  An error at 4 σ brings them back.
- A tolerance exceeds its starting value by itself only if it absorbs 16 degrees of freedom. With fewer, those three rise together if the residuals of several zones are too large.
- `resistance` is the posterior mean under a prior of 0 ± 0.05. In an exact model it is 0 unless it is significant.
- A probability becomes the share of faults among the tested rows, and at least 1e-5.
- A wrong switch state must not become a tolerance. So suspect zones raise one beyond its starting value only if most feeders are suspect. Per phase, a feeder whose linearization fails explains 16 of them.
