# The dry run accepted voltages of 0.1 and 1.41 pu

Found by black-box testing. It exited with 0.

A voltage was suspect only if it matched a listed factor.

Any voltage that is 15% off is suspect, unless its bus may be de-energized. More factors would only have moved the gaps.

Test: `test_voltage_far_from_its_rated_value_is_suspect`. Cost: none.
