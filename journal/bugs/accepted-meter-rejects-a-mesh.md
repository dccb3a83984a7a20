# One faulty meter made a third of an urban mesh suspect (flags-1)

**Found by** an independent tester: 26% and 22% of two meshes of 8,000 buses. Earlier fixes had left 1.9% and 12%.

**Cause.** A meter read 18 times its load, in a zone between several ties. The zone's prediction for it rested on the priors of its borders, whose means come from a start point that includes the meter.
In two of six snapshots the sweeps ended with the meter accepted and counted as checked, so it did not go up. The substation then rejected three good flows, one of them at its busbar, and that cluster marked all its feeders.

**Fix.** A rejected meter on a trunk already went to the next level for this reason. One that is accepted at a χ² above 40 from its prior now does too.

| Suspect buses | The two meshes | Mean of those and ten fresh seeds |
|---|---|---|
| Before | 1.9%, 12.1% | 2.1% |
| **That meter goes up** | 1.9%, 1.2% | 1.2% |
| That, and balanced borders discount the usual faults, as per phase | 1.9%, 1.2% | 0.9% |

The last was not kept: it gains little, and weakens the evidence of wrong switch states. The RMS error did not change.

**Test.** `test_meter_that_only_the_priors_of_ties_confirm_is_rejected`.

**Coverage.** That of the second mesh fell from 93% to 86%, with the same RMS error. Nearly all of that is one snapshot whose common error is 1.7e-4 pu at a σ of 1e-4, and whose error bars the false flags had widened.
On eight fresh seeds, an independent tester measured the same coverage before and after: 87 to 98%.
