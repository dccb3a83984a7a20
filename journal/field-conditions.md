# Field conditions in the generator

Every figure of 0.1.0 came from an exact model with working sensors. A separate Python simulation on power-grid-model's power
flow showed 40% coverage and 87% suspect buses under ordinary tolerances, but it cannot drive a cluster or run in parts.
So the generator needed the same effects, while a snapshot stays a pure function of the options and its index.

## Does it reproduce the failure?

The estimator of 0.1.0, by `field_conditions.py --scale 0.2 --first-seed 11 --networks 4`:

| Conditions | RMS error, 1e-4 pu | Coverage | Suspect | Wrongly rejected per snapshot |
|---|---|---|---|---|
| `clean` | 0.96 | 97% | 0 | 0.2 |
| `field` | 25 | 38% | 82% | 86 |
| `harsh` | 27 | 37% | 68% | 59 |
| `transformers` | 21 | 33% | 55% | 12 |
| `lines` | 14 | 20% | 22% | 1.3 |
| `taps` | 14 | 94% | 9% | 29 |
| `capacitors` | 9.1 | 91% | 14% | 3.6 |
| `held` | 4.9 | 62% | 64% | 44 |
| `dropout` | 3.5 | 97% | 0 | 0.2 |
| `forecast` | 3.1 | 97% | 3% | 1.3 |
| `faulty` | 1.7 | 91% | 25% | 7.1 |
| `bias` | 1.4 | 89% | 20% | 37 |
| `resolution` | 0.96 | 97% | 0 | 0.3 |

The independent simulation gave 24 and 40% for `field`, and 29 and 41% for `harsh`. Model errors cause most of the error, and
bad sensors, on which 0.1.0 spent its effort, little. No stream was down in these 12 snapshots: an outage lasts minutes, so a short
run samples about 45 streams per seed once. With seeds 1 to 4, 3.2% of the buses had no value. Pool many seeds for that share.

Clean readings and truths have the same bytes as in 0.1.0, because each effect draws from its own random stream. For the same
reason the meters' resolution is an effect, and not applied always.

## Decisions

- **Held voltages need old power flows.** A phase per meter would need all 450 states of the last 15 minutes (not built). Chosen: 15 polling
  groups with cached true values. At 40,000 buses the first snapshot takes 330 to 370 ms of CPU, and later ones 50 to 59 ms, as with
  `clean` (three runs, on a heavily loaded machine). Indices before 0 are simulated too; otherwise no reading of a short run would be old.
- **Forecast errors are put into the forecast, not into the truth.** The preset's solar output moves by only 10% in common. Deeper
  clouds in the truth would change every other reading when `forecast` is turned on, so its effect could not be measured alone.
- **A wrong tap is an offset of `tap_nom`.** An offset of `tap_pos` would vanish when an operator switches that transformer,
  because the replayer then applies the element's whole reported state.
- **`input.json` no longer holds the true powers** unless the conditions are clean. The estimator now takes priors from them.
  The nominal powers are still within about 25% of the truth, which is better than a utility's.

## Which withheld bus is a miss?

With 1% of 218 streams down, most snapshots have a zone without readings, so requiring every bus would give a hit rate near
0 for any estimator. `--allow-unobservable` excuses everything, and trusting the published reason would let the estimator grade itself.
A rank analysis in the replayer would be a second estimator. Chosen: the replayer knows what it sent, and excuses only zones to which
it sent nothing. It is lenient in two cases: a bus of such a zone that its neighbours determine, and a zone whose only reading is the
feeder head's, which is measured at the substation's busbar.

Requiring only a magnitude (9f78d42) was too weak: a cluster that lost a meter frame published `inferred` buses and scored a hit.
So a snapshot whose readings were all sent without a delay also needs every angle and no `inferred` bus. That rule cannot apply
under `field`, where 2.9% of the buses are `inferred` and 0.3% have no angle (scale 0.1, 8 snapshots), so a lost frame
went unnoticed there. It is too strict when a rejected gross error leaves a bus undetermined: 2 of 32,000 with `--gross-errors 0.02`.

Statuses cannot reveal every loss. Under `field` some reading is always omitted, and a redundant stream changes no status: a cluster that
refused the phasor frames scored a hit. So the replayer also compares `missing_streams`, which the promise checker verifies, with the
frames that it sent before the input cutoff. The deadline would be the wrong bound, because a later frame is dropped by design.
With this rule, `benchmarks/main_job.sh --scale=0.25 --conditions field --snapshots 200` had 200 hits, on 32 cores at a load of 40 to 65.

## A power flow without a solution

Opening both transformers of one substation of the demo leaves it on its closed ties. The iteration diverged, the replayer exited,
and `up` stopped the cluster.

- Refusing the change, or repeating the last state: not built. The readings would contradict the cluster's topology.
- Constant-impedance loads below 0.7 pu: not built. A solution would exist, but the fixed-point iteration still diverges
  once the loads' admittance exceeds the grid's, so each step would need a new factorization.
- **Load shedding, only after the iteration has failed.** Powers are reduced in steps of 20% at every node that the first iteration moves
  by over 0.2 pu. In that case 2,503 loads lose 24 of their 29 MW, and the snapshot takes 360 ms. Every state that converged before is unchanged.
  A test opens 40% of the transformers at random, at severity 5 under extreme loading.

A model activation could end the replayer likewise, when an operator then switched an element that only the new model has. That is now a warning.
