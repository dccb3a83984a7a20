# Generators that were unlikely to balance a section hid its outage

**Found by** black-box testing. At half load, an outage of 18 of 20 loads was suspect in 30 of 100 estimates if the main line had a generator without a specified power,
and in 10 with 20 kW of generation at each load of 150 kW. Without generators it was in 97.

**Cause.** The low head flow [was no evidence](balanced-generation-passes-for-outage.md) if generators could balance the section at all, however improbable that was.

**Fix.** The balance must also be more probable than an outage, by the generators' priors. Many small generators rarely all produce four times their specified power,
and one that may produce anything up to 12 MW rarely matches the loads to 35 kW. Now 100 and 89 are suspect. The four balanced cases of [an earlier bug](balanced-generation-passes-for-outage.md) have 0, 5, 1 and 21, against 0, 5, 0 and 21.

**Failed.** The probability alone, without the [limit of the generation](small-generator-hides-outage.md). A normal prior lets a generator exceed its transformer's 630 kVA, and 0 instead of 96 were suspect.

**Left, and why no fix exists.** An exactly balanced section and a de-energized one both take no current, so every reading outside them has the same distribution. An estimate depends on one snapshot.
So any rule flags both at the same rate: each false flag of [an earlier bug](balanced-generation-passes-for-outage.md) that it removes is a missed outage. 0.2.0 flags neither. The two remaining expected failures are the two sides of that.
A voltage sensor in the section, or a meter on the generator, separates them.

**Tests.** `test_generator_without_a_specified_power_at_a_strong_bus_hides_no_outage` and `test_small_generators_hide_no_large_outage`.
