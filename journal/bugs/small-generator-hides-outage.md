# A small generator hid a large outage

Found by black-box testing. [An earlier fix](balanced-generation-passes-for-outage.md) caused it. With one generator without a specified power behind 50 kVA,
an outage of 18 of 20 loads at half load was suspect in 16 of 100 estimates instead of 97.

Such a generator counted as unlimited, so it could balance any section. Its limit is now its bus's capacity, and 97 are suspect again. The counts of false suspicion in that earlier entry are unchanged.

**[Fixed later](unspecified-generator-hides-outage.md).** With 20 kW at each load of 150 kW, 10 of 100 are suspect instead of 91. Four times those specified powers would balance the section at half load. 0.2.0 detects none of these outages.

Test: `test_small_generators_hide_no_large_outage`.
