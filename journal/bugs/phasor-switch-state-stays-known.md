# A phasor unit's switch state stayed known without its channel

Found by black-box testing. A renamed, removed or withheld digital channel kept its last state.

Only a disconnect ended a state.

A phasor unit repeats its states in each snapshot, so they now expire like measurements.

Test: `CollectorTest.PhasorUnitsSwitchStateExpiresWithItsChannel`. Cost: none.
