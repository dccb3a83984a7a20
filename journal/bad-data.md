# Bad data and wrong switch states in one pass

## Problem

A zone cannot check most of its injections: it does not know the power flowing through it. The feeder's head meter can, but it
and every load explain a mismatch equally well. And nothing may go back down before the correction.

## Where a reading is tested

Considered: a bias column in the factor for every uncheckable row. That is 56,000 columns, and exact removal of several needs
their cross terms. Chosen instead:

- A few rows go up unprocessed, with their buses made borders. The coordinator treats them like any measurement.
- The feeder coordinator shares a process with its zones, so if their factors disagree it stacks their measurements instead of their
  factors. No zone runs again.

## Which reading

The largest normalized residual ties across a feeder. Each candidate gets a likelihood instead: a mixture of sign, √3 and 1000 faults,
an exact zero, an error of the order of its value, and, at the end of an open branch, an unknown flow. Under a 1000-fold error the
linearization error alone exceeds any prior, so variances are scaled until the largest chi-square is 400.

## Measurements

RMS error in pu with 2% gross errors, preset, four snapshots. Each row adds to the one above.

| Change | Dense | Dense meshing | Sparse |
|---|---|---|---|
| First version | 1.5e-3 | 1.4e-2 | 9.4e-3 |
| Start points and step control fixed (other entries); meshed and sparse before the damped factor | 3.1e-4 | 7.5e-3 | 3.3e-2 |
| A contradictory feeder stays weakened in the final solve | 3.2e-4 | 6.4e-3 | 1.1e-2 |
| Injections 100 times the zone's median go to the substation, presumed wrong | 2.9e-4 | 5.5e-4 | 1.0e-2 |
| Head and tie flows of meshed feeders go up too; distant angles start rejected; an incredible injection is not restored | 3.0e-4 | 4.9e-4 | 2.6e-3 |

- A load read as 20 MW beside a closed tie is consistent within its feeder, since the tie could supply it. Before weakening, one
  such feeder moved the whole network: the 95% interval covered 3% of buses.
- Restoring a presumed-wrong injection because nothing contradicted it made the substation's solve diverge.
- With dense meshing the error is still 1.7 times that of the repeated pass given only the good sensors.
- With 2% gross errors the 95% interval covers 77% of buses, since most wrong small loads cannot be detected. About 100 good load
  sensors per snapshot are rejected in place of a bad neighbor, and half of the zones are suspect. The pass takes three to five times as long.

## A load of 10 MW that nothing rejected

The published ratio came from 30 snapshots. In 135 more, five had two to nine times the usual RMS error, and up to 0.055 pu in
a feeder that was suspect but had no large error of its own. The substation coordinator had weakened that feeder, and then pushed
a whole busbar's imbalance through it.

| Attempt | RMS error of the three bad snapshots among the first 60, 1e-4 pu |
|---|---|
| Before | 25, 7.5, 6.8 |
| Weaken the feeder's deferred flows with it | The same |
| Test weakened feeders again at the end | The same; 25, 5.9, 6.9 if a restored head flow counts against its feeder |
| Among equal feeders, weaken the one with the least precise flow | The same, and a fourth at 23 |
| **The two changes below** | 4.1, 2.6, 2.6 |

The first three treated the symptom. Listing the injected errors that were kept showed the cause at once: a load read a thousand
times too large, in another feeder. Next to a busbar it dropped too little voltage to count as outsized; now 3,000 σ also count. And
an outsized load was restored whenever it passed the test, which anything does beside a weakened feeder; now the other readings
must imply its value. The other two bad snapshots, from new seeds, fell from 7.4 and 18 to 2.8 and 3.1.

## Coverage under gross errors

The intervals cover only 78% with 2% gross errors, while the RMS error equals that of WLS given only the good sensors. That suggested
a wrong sigma. Ten snapshots of the preset (seed 32) show that it is right for the readings' stated sigmas:

| Readings | RMS error, pu | Geometric mean sigma, pu | Coverage | Good sensors rejected |
|---|---|---|---|---|
| About 1,585 gross errors per snapshot, of which 610 go undetected | 2.9e-4 | 8.3e-5 | 78.7% | 114 |
| The undetected ones replaced by their clean readings | 1.3e-4 | 8.1e-5 | 93.3% | 23 |
| All wrong sensors removed | 3.3e-4 | 1.6e-4 | 95.7% | 0.7 |

An unmetered load costs as much accuracy as a small wrong one, which explains the RMS ratio. Widening sigmas by an estimated fault rate
was not built: they would no longer be those of WLS.

One zero voltage reading at a leaf without a clear load counts as a dead section. That rule is the likely reason why 95 zones per snapshot name a
switch here, although none is wrong.

## Rounds

Each round removed one cause. At 4 million buses with 2% gross errors, the root reached its limit of 48 rounds after 9 s. Now each local
maximum of the chi-squares within three hops gets a region, and a round removes one cause per region. The same factors take 17 rounds and 3.8 to 5.5 s
on a busy machine. That is still beyond the deadline. The preset's rejections changed by 0.1 per snapshot.

Trying other taps only within three branches of an unexplained rejection cut the trials from 27% of the pass to 11%, together with reusing unchanged zones. Of 70 wrong states, 59
are named before and after.

## Bad-data removal hides model errors

The independent tests showed that removal explains away a wrong tie with twelve rejections, and a wrong tap with two, leaving
0.05 pu of error and no flag. So the rejections themselves are evidence: three adjacent ones, or one larger than any sensor fault,
make the feeder suspect. Only then is the feeder solved once per loop branch and twice per tap changer to name the element.

A zero injection beside an open switch can be wrong, but at weight 1e12 its residual variance is below rounding. During the search
it gets a sigma of 300 W.

Wrong states that move a voltage by 0.5%, share with every affected zone suspect:

| Version | Share |
|---|---|
| Each feeder judges itself, and a contradictory one marks its neighbors | 80% of 50 |
| Two rejected flows in one substation also mark its feeders | 95% of 109 |
| Instead: one rejected flow whose error is a voltage in phase, as a tap drives | 196 of 198 |
| A switch among the rivals, and two unexplained injections, also count. Fitted to those two misses | 4 more misses early in a run on new seeds |
| One unexplained flow of 0.3 MW counts, and suspicion crosses a second tie | 226 of 227 on new seeds again |

In the first two rows, nearly all misses were taps of parallel transformers: the substation rejected the transformer's flow meter and the estimate was right.
