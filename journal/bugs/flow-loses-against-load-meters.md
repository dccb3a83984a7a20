# A good flow reading loses its weight against faulty load meters

**Found by** the comparison in [listed-weights](../listed-weights.md), K19. **Open.**

**How it shows.** `disagreements.py --scale 0.1 --networks 6` finds it in one feeder, of seed 1. The angles of 11 buses are 3e-3 rad off (RMS), against 8e-4 in the reference.
The estimated flow is 6.2 kW from a good reading with a sigma of 0.2 kW. The magnitude of the worst bus is within 1 σ.

**Cause.** The flow has a fault probability of 2e-5, but a standard deviation of 5.7 kW. A row that was once suspected keeps its whole suspected error as its variance until the other rows could see that error.
Two faulty meters of its zone are in doubt too, with only 1.1 and 1.5 kW, so they prevail.

**Tried.** A flow kept only 5% of that variance. The test below passed, but the intervals became too narrow more often. In `field_conditions.py --scale 0.1 --networks 6 --snapshots 1 --first-seed 1400`,
coverage went from 95.6 to 95.5%, and at severity 3 from 92.8 to 92.2%, with 1.3% instead of 2.9% suspect buses. The change was dropped.

A larger sample, of 40 such networks with 8,857 good flows and 145,633 good meters, shows that it mostly moves the error to good meters:

| The flow keeps | Good flows over 6 σ off | Good meters over 6 σ off | Wrong switch states that leave an inaccurate zone unmarked, of about 285 in 65 other networks |
|---|---|---|---|
| All of that variance (kept) | 14 | 32 | 12 |
| 25% | 7 | 38 | Not measured |
| 5% | 1 | 41 | 14 |
| 5%, only where the other rows lower its odds of a fault far below their prior | 9 | 37 | Not measured |

**Test.** `test_good_flow_keeps_its_influence_against_faulty_load_meters` in `test_ambiguous_faults.py`, an expected failure.
