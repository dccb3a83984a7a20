# A flow of six times its rating was believed

**Found by** a developer, in a promise check at 40,000 buses. A flow sensor of a 160 kVA transformer had a gross error of 1 MW while the village's meters were silent.
The village was published at 0.74 ± 0.02 pu for 0.99, not suspect.

**Cause.** Priors that readings contradict widen, so that they cannot hide an overload. Each load's may reach the capacity of its cable, so together they explained any flow. The next level tested the flow anew against those priors, and forgot the doubt.
Unlike an injection, a flow had the same odds of a fault at any size.

**Fix.** A flow above three times its capacity starts with odds of 0.75. The priors' contradiction then rejects it. If the rating is wrong, other readings still confirm it.

**Tests.** `test_flow_far_above_its_rating_*` in `test_unusual_readings.py`.

**Cost.** The priors stay widened, so such a village has wide error bars or no values in that snapshot.
