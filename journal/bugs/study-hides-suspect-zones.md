# A study did not say that its zones were suspect

**Found by** an independent tester.

**How it showed.** With an unreported closed tie, a study said that nine buses lose their supply, and had no assumption. They kept 0.90 pu.

**Cause.** The base case dropped the zones' suspicion.

**Fix.** An assumption names the suspect zones that have a changed element or a voltage that moves by 0.001 pu. Listing all would put the sentence into nearly every study of a large network.

**Test.** `test_study_names_the_suspect_zones_that_its_change_affects`.

**Cost.** None.
