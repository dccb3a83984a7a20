# Idle unmetered loads got a good meter listed

**Found** by a black-box test as a regression of 8a19cd30. 0.2.0 has it too.

**How it showed.** A meter read twice its specified power while four unmetered loads of its feeder were idle. `gridse calibrate` listed it as faulty with 5 of 5 seeds.

**Cause.** The limit on the likelihood ratio counted the priors of the neighbors as evidence. With prior odds near 0.01, a probability of about 0.6 sufficed.

**Fix.** That part of the commit is undone, so the limit is 0.99 again. The reproduction script lists nothing with any of its seeds. A ratio without the priors would need a further solution per meter, which was not tried.

**Cost.** The [11 further findings](findings-miss-faults.md) in 30 networks are lost again. Each pass still rejects the good meter, as before.

**Test.** `test_good_meter_beside_idle_unmetered_loads_is_not_listed` fails without the fix.
