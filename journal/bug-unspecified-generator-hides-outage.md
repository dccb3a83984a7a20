# A generator without a specified power on the main line hides an outage

Found by a tester, operator5-2. **Open; no fix was tried.** At half load, an outage of 18 of 20 loads was suspect in 30 of 100 estimates, and in 97 with 1 W specified.

Such a generator is [limited by its bus's capacity](bug-small-generator-hides-outage.md), here that of a line of 12 MVA, so it could balance the section.

Expected failure: `test_generator_without_a_specified_power_at_a_strong_bus_hides_no_outage`.
