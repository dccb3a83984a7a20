# A loaded three-winding transformer was drawn as open

Found by black-box testing.

## Symptom

With only the tertiary open, the map and the feeder profile broke at the transformer.

## Cause

Connectivity asked whether a branch is closed at every end.

## Fix

`listConnectedBuses` gives a branch's closed ends. The map and both forests use it.

## Test

`tests/system/console/test_switch_states.py`, `test_three_winding_transformer_with_an_open_tertiary_connects_its_other_ends`.
