# An independent check of the hypotheses across phases

All readings here are simulated. The subject is fb6f9362, which weighs ties, joints, taps and laterals across phases. The reference is f0a576c7. Both ran as `gridse estimate`.

## Unreported events on new seeds

Each of 20 presets (`--three-phase --scale 0.015`, seeds 700 to 719) ran at half load, with a tenth of its voltmeters. A case counts if it leaves a magnitude 5 σ and 0.005 pu off outside a suspect zone. Events that no sensor shows count too.

| Event | Before | After |
|---|---|---|
| None, or three open conductors | 0 | 0 |
| One open conductor | 1 | 1 |
| Two open conductors | 1 | 0 |
| A joint of 0.03 pu | 10 | 7 |
| A tap at its end stop | 10 | 8 |
| A lateral on another phase | 7 | 2 |

No run crashed.

## False suspicion with many ties

With `--three-phase --scale 0.05 --snapshots 3 --meshing dense` and no event, the share of suspect conductors rose, mostly for `switch_state`:

| Conditions and seed | Before | After |
|---|---|---|
| `field`, 904 | 0.8% | 88% |
| `harsh`, 904 | 0.8% | 88% |
| `field`, 907 | 7% | 75% |

93f112ff fixed that and added a test. Its author measured 0.3%; this check was not repeated.

With sparse metering (seed 905), a change of the values by 2e-4 σ changed 6% of the suspect flags.

## Changed tests

| Test | Change | Judgment |
|---|---|---|
| The only voltage sensor, while it is good | Its sigma may be 0.025 pu instead of 0.013 | Looser. It pays for the new test of a hidden sag |
| A common error in all phases of a voltage sensor | It must be rejected and mislead nobody, and need not be suspect | Another requirement, and no weaker one |
