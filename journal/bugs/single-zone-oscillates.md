# A single zone with several sources published an unconverged step

**Found** while checking [an earlier fix](tied-substations-diverge.md) against the truth.

**How it showed.** Tied substations with silent streams gave 1.10 ± 0.011 pu for a true 1.02, in a zone that was not suspect. It was more frequent with `--keep-bad-data`.

**Cause.** The whole network was one zone. Only coordinators damp a flow between sources or check their last step, so the zone's sweeps oscillated up to their limit unnoticed.

**Fix.** A zone without borders is suspect with `linearization` if its last step rotates a voltage by 0.05 rad and moves its magnitude by 4 σ. The rotation alone would mark 16% of such estimates under `--keep-bad-data`, most of them within their error bars.

| Of 6,000 snapshots of 600 other random chains | Wrong and not suspect | Suspect |
|---|---|---|
| Default, before | 1 | 1 |
| Default, after | 0 | 16 |
| `--keep-bad-data`, before | 10 | 192 |
| `--keep-bad-data`, after | 3 | 219 |

**Left.** Plain least squares has no prior that keeps the flow near the ratings. Its sweeps can converge to a large flow, where the linear sigma is too small.

**Test.** `test_wrong_magnitudes_of_a_single_zone_are_suspect` fails without the fix. One of its cases is a strict expected failure.
