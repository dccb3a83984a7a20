# A rating, a no-data code and a spike beat good readings

All three came from small reported cases. Their tests are in `tests/system/test_load_prior.py`.

## A rating in kA rejected five agreeing sensors

The rating was the capacity, which bounds the plausible readings. At 45 times the capacity, each meter started as rejected, and the flow then contradicted their priors of 0.

A rating below 10 A is now ignored, as is one that the specified powers beyond it exceed fivefold while an unrated line could carry them. Letting the readings outvote the rating
was not built: a stream in W instead of kW looks the same. So a rating that is ten times too small, in a file without specified powers, still rejects meters above five times its value.

## A no-data code beat a flow

Meter and flow were rejected in the same sweep. The meter's Q was right, so the flow's Q cleared the meter of its doubt, while the flow's P kept its own.
Now an injection that explains an error four times better than an observation takes the blame alone, and that observation is tested in the next sweep.
That also fixed a good flow that lost against several faulty meters.

## A household took 100 kVA

See [load-prior](../load-prior.md). Widening now has odds, which fall with the size of the error. A prior also narrows again once its witnesses are rejected.

## The error of `border_benchmark --scale 100`

It printed an RMS error of 4.8e-3 pu, against 7e-4 in [reduction-tree](../reduction-tree.md). It now lists the largest errors. With release 0.3.0, one of 7,028 buses was 0.398 ± 0.056 pu off, which is
the whole difference; the median was 2.2e-4. So that was a wrong value, though with a sigma above the limit of publication. With the new prior the largest error is 0.028 ± 0.009 pu and the RMS 1.3e-3.
The bus was not traced further. The set of buses includes those of deferred rows, so it changes with the estimator.

The benchmark uses the starting tolerances, and the 95% intervals of its buses cover 83%, before and after. The cause is the shared error of the resistances, which starts at 0. `gridse estimate` learns 0.067 on this preset.
With `--resistance 0.06` the median error is 1.3e-4 pu and the coverage 96.7%. So only the estimates of a new cluster before its first tolerance version have such error bars.

## Two faulty phasors in one substation

Seed 501 of `generate --scale 0.1 --conditions field --metering sparse` has a reversed phasor and one with a ratio of √3 among the three of its source substation.
The whole network then diverges by up to 0.3 pu, in release 0.3.0 too. All of its zones are suspect.

The feeder could not tell which of its two phasors was reversed, and sent both up. The root started at the median of two angles: the reversed phasor, and the frame that the other substation had fixed.
It can reject a phasor, but not a frame, so a start that was half a turn from that frame diverged. A level now starts from its children's frames if any has one. The largest error is then 0.013 pu, and no zone is suspect.
