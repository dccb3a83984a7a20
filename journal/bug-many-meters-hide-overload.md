# Many meters with low specified powers hide an overload

Found by a tester, operator5-3. **Open; no fix was tried.** A transformer was at 168%, and its loads were specified at 25%. With 8, 12 and 24 meters, the overload was significant in 60, 2 and 0 of 60 estimates.

The likely cause: without usable specified powers, each meter's fault variance comes from its bus's capacity. The [earlier fix](bug-small-overload-behind-several-meters.md) limits only the probability of a fault.

Expected failure: `test_overload_behind_many_meters_with_low_specified_powers_is_significant`.
