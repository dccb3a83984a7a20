# Checking estimates with their listed weights

## Problem

The promise checker [failed at 40,000 buses under field conditions](field-fault-runs.md) without any fault, although
[its limits](reference-error-model.md#limits-of-the-comparison) on an inexact model had grown from 0.1 σ and 2% to 1 σ and 30%, with further allowances.
One estimate cost 159 s under a profiler. As before, the reference was changed without reading `src/estimation`. Times are CPU times on a shared machine.

## What disagreed

`benchmarks/accuracy/disagreements.py` on six networks of 4,000 buses:

| Disagreement | Cause | Result |
|---|---|---|
| Magnitudes of about 30 buses, with up to 4 times the reference's error | gridse kept a wrong tap | gridse: 92045ab |
| Sigmas up to 37% larger behind a rejected load | The reference cannot know the `q` of the variance `(1 − q) d²` | Listed weights |
| Angles of about 10 buses, by up to 3e-3 rad | A good flow reading contradicts a faulty load meter, with a central χ² of 26 to 121. The reference keeps all weights; gridse doubts, and stays near the wrong reading | Listed weights. gridse is the less accurate here, by up to 2.6 σ in the cases examined. Not fixed |

## Options

| Option | Outcome |
|---|---|
| Repeat the reweighting centrally | Not built for sensors. It is not convex, and zones decide alone. With all faults off, magnitudes still differed by 0.76 σ and sigmas by 19%, because a zone guesses the current in each branch's covariance |
| Wider limits | They hide a double count |
| Store the weights with each estimate | Not built: 120,000 rows per snapshot for a rare reader |
| Recompute and list the weights on request; solve with them; check them separately | Chosen, in 4f3a716 |

With the listed weights and one zone per feeder, gridse equals the reference within 7e-6 pu and 0.1% in every sigma. So the limits of 0.1.0 now
apply to every model. The limits of an inexact model, the term `6 σ √|k² − 1|` and both widened bounds on a sigma are deleted.
A reference that does not converge is now a violation: a test with another snapshot's weights had passed that way.

## What the strict comparison found

| Difference | Cause |
|---|---|
| 3e-4 pu, and sigmas 2 to 6% too small, only with several zones | The first guess was the zones' linearization point. gridse's Jacobian lacked `resistance` (cda405c). The old limits had hidden that |
| 13% in the sigmas of a random network | Reference: a shunt's sensor shares the shunt's error with its bus |
| Up to 17 times the limit, in 10% of the snapshots with a wrong switch state | Reference: the feeder's bus at a disputed flow has no row. The page did not say so |
| Four statuses in a live run | The same, in the rank analysis |
| A variance up to 8% too small, in 10 of 24 estimates | The listed `q` is a float. For a reading of 5 MW at an 11 kW load, the last bit of `1 − q` matters |
| `stale` against `deenergized` | Reference: a stale zone has no values at all |

## Checking the weights

Means and priors match the page within 5e-4 σ. Given the listed `q`, so do the variances of all but a few injections in 10,000, which are larger. Both are checked for each row.
The rest can be checked only in aggregate. A line's standard deviation is 0.65 to 5 times the documented one at the final current, and 0.02 to 12 times with
urban meshing, but the median is 1.00. A count of doubted readings reached 97% of its limit when ten loads shared the doubt of one contradiction, so
it now sums their probabilities, which gives 0.9.

A field estimate nearly always has a silent feeder, so each sigma has the limit of 10%, and a feeder counted twice needs a finer one. The median over each complete feeder provides it.
Its first form, ±1%, failed on correct estimates: beside silent feeders one pass gives up to +3.4%. A double count only lowers sigmas, so the limit is -2%.

## Speed

| Step, at 40,000 buses | Time |
|---|---|
| 4,000 sigmas, one solve each | 70 s |
| All 40,000 by Takahashi's recurrence, copying the dense front for each block | 12 s |
| The same with the ordering `MMD_ATA`, whose median front is 253 instead of 334 | 7 s |
| With fixed slots in the front, and the 40,000 angles too | 5 s |
| The whole comparison, with the check of the weights | 20 s |
| With a higher threshold for the garbage collector | 18 s |

The recurrence lost up to 0.5% on the unscaled augmented matrix, and 6e-11 with variances in units of 1e-6. Exact sigmas replaced the sampled ones, and
a test against a dense inverse replaced theirs.

## Results

`checker_limits.py --first-seed 301 --networks 10 --snapshots 4`, at 36e9c66 and 40,000 buses: all 40 estimates pass, and each of the four planted errors is reported in all ten networks.

One local cluster of 40,000 buses in three areas, without machine faults: two substation records of ten estimates pass. A `run` of 20 snapshots
failed on the four statuses above; with that fix its 16 solved estimates pass, with voltages at 25% of the limit.

One pass still misses the limit in these cases, of 800 buses each. Those that were examined agree under `--converge`, and with one zone per feeder.

| Field conditions with | Estimates | Largest error over its limit |
|---|---|---|
| `--meshing urban` | 2 of 144 | 1.03 |
| `--metering sparse` | 1 of 144 | 1.4 |
| A wrong switch state | 4 of 48 networks, each with a suspect zone | 2.7 |
| A wrong switch state and `--meshing urban` | 4 of 288 | 2.2 |
