# A tap several steps off rejected all sensors behind it

## Symptom

A black-box test moved a substation's tap by four to six steps. Voltages were 13 to 31 σ off, and nothing was suspect. On side 1 of a three-winding transformer, two steps sufficed.

## Cause

A tap's fault had a standard deviation of one step. All sensors were tested in the same sweep, each against a prediction that rested on the tap, so their agreement never counted. A tap on side 1 was two independent faults, one in each other leg.

## Fix

The sweep that first shows a large error tests nothing else, and gives the tap just enough variance that a lone sensor would still be rejected. Sensors that agree survive, and the third sweep rejects the tap. This needs no sections, so it works at every level.
The tap on side 1 is an error of the first leg, which is equivalent because the star point is arbitrary.

- A wide Gaussian component was not built: it would let one faulty sensor move a whole substation.
- The first version failed once the meters had tight weights. The rows take the from current as exact, so the power balance confirmed the wrong ratio. The rows at that end now get the error too.
- Without the tap's range, a frozen village in a supply sag became a tap error of 19%. Plans now have the range, and an error beyond it is suspect.
- Deferring every rejected voltage near a doubted tap more than doubled the suspect buses at severity 3 (2.1% to 5.0%), because deferred rejections count toward a cluster. Only those with a comparable error are deferred.

## Test

`tests/system/test_unreported_events.py`, `test_tap_is_named_anywhere_in_its_range`, `test_tap_on_side_1_of_a_three_winding_transformer_is_one_fault` and `test_ratio_error_beyond_the_tap_range_is_suspect`.

## Cost

Up to three more sweeps in a level with such a tap. A plan has one more column; a plan of 0.2.0 counts as having a range of 30% until it is
[compiled again](upgrade-keeps-old-plans.md).
