# An activation ended no hold

Suspected during black-box testing. A feeder's held flow stayed in use after a model had added a load to it. So did the value of a moved sensor.

The gateway replaced its graph without comparing the two.

Each element whose terminals, states or tap differ counts as a [change](held-flow-after-tap.md), in the previous graph and in the new one. A sensor's hold
ends if it measures something else. Corrected impedances end nothing, since the grid has not changed.

Tests: `test_activation_that_adds_a_load_ends_the_hold_of_its_feeder`, `SwitchingGraphTest.ActivationAffectsWhatItMovesButNotWhatItCorrects`
and `HeldValuePowerFlowTest`. Cost: four graph searches per activation. A model that only corrects a connection ends holds too.
