# Feeders inherited the error of a suspect substation

## Symptom

A black-box test tripped one of two 110 kV lines. The substation was suspect, but its feeders were up to 0.073 pu off at 14 σ, and were not.

## Cause

Each feeder judged only its own rows. The substation's verdict is known only on the way down, in parallel with the feeders'.

## Fix

A coordinator marks the border variables of each child that has a cluster of contradictions at any border. A feeder without a confirming voltage reading is then suspect. A rejected busbar reading travels with its variable, and is an [unproven rejection](lone-meter-behind-sag.md) in each such feeder.

Writing the test showed a further gap. Without the busbar's sensor, the two lines read zero and double, and no zone at all was suspect. The first guess was that the two contradictions were too few for a cluster, so a contradicted zero flow and another contradicted flow now count as an open loop.
But here the zero was accepted and the other flow disputed. It stayed rejected for its reactive losses, although the other side was far nearer to it than to the disputing side. That now overrules a dispute, and marks the other side too if it has no voltage reading.

## Test

`tests/system/test_unreported_events.py`, `test_feeders_that_rest_on_a_contradicted_substation_are_not_confident`.

## Cost

None measurable.
