# A tap that was learned as a ratio error still applied after its correction

**Found by** black-box testing.

**How it showed.** After the operator reported the true position of a three-winding transformer's tap, its ratio errors of -2.8% stayed for four rounds, and `rejected_states` named the right tap.
A two-winding transformer with a lone meter behind it kept half a step.

**Cause.** A tap change cleared only `tap_offset`. The fit never set that for three windings, and cannot for a tap that is in doubt.

**Fix.** One leg of a three-winding transformer now has the tap changer, so it gets a `tap_offset` and a `wrong_tap` finding. And an entry ends when the tap moves toward a ratio error of over a quarter step.
Ending it at every tap change would discard the calibration of each regulated transformer several times a day. Subtracting the step would overshoot, since a doubted tap is learned only in part.

**Tests.** `test_tap_of_a_three_winding_transformer_is_listed_until_it_is_reported` and `test_tap_behind_a_lone_meter_is_not_corrected_twice`.
The reproduction script cannot pass: it waits for a `ratio_error` above 1%, and the tap is now learned as a `tap_offset`. A copy that adds that offset to the ratio error names no tap in any round after the correction.
The first test asserts the same for the first estimate with the old calibration, and also limits the voltages' error to 0.003 pu.

**Cost.** A true ratio error of that size is uncorrected after such a step, until the next fit.
