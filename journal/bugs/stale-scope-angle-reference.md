# The checker fixed a stale scope's border at another angle reference

On an overloaded host, the check of a scope reported "the listed rows have no optimum: a voltage is more than 0.7 pu from the flat start" for one snapshot of twelve.
It did not recur with less load. `gridse replay --stream-jitter-ms` reproduced it in two of three runs: the first estimate had the whole scope stale, beside a fresh substation.

**Cause.** The second solve of a scope fixes the buses at its border. One without a published value got its voltage from the local solve. That solve had no reading, so it returned
its flat start, 3.07 rad from the published angle of the bus at the other end of the branch. The estimate was right.
The phasors' common angle changes with each snapshot, so with the scope made stale, 8 of a record's 12 estimates failed.

**Fix.** Those buses now get their voltages from a solve in which the published ones are fixed. Only such estimates pay for that third solve. No limit changed.
Leaving them free was rejected: the solve's standard deviations would no longer be lower bounds.

**Wrong guess.** The load factors, which had landed just before. The failing problem had 16 rows and no factor.

Test: `test_stale_scope_beside_fresh_neighbors_has_no_deviation`.

Four fault tests that failed in the same run had another cause. They timed out before their first fault, waiting for the tolerances of an exact model, and their records have at most three estimates.
