# A dead substation was published at 1.03 pu

## Symptom

A black-box test tripped a transformer or its 110 kV line without a report, under plain SCADA metering. 73 dead buses had 1.03 ± 0.005 pu, and no zone was suspect.

## Cause

The check of the energization ran per feeder, and only on radial subtrees. A busbar has feeder heads, so it was not radial. Its feeders never saw its zero voltage.

## Fix

Each feeder now collects its evidence before the pass, from readings and priors alone. Three bits per side ride on the current variable of each branch between feeders: supply, outage, and a voltage reading.
They are merged on the way up and copied on the way down, so no further round of messages is needed, and groups and areas need no code of their own.

A subtree in a loop is no longer exempt, but needs two zero readings. At first a neighbor's supply cancelled any zero reading. The property test then found a dead substation that one frozen feeder hid, so it now only raises the count to two.

## Test

`tests/system/test_unreported_events.py`, `test_dead_substation_is_suspect_with_its_feeders` and `test_feeders_without_sensors_are_suspect_below_a_dead_busbar`. `test_busbar_sensor_that_fails_to_zero_makes_no_zone_suspect` is the control.

## Cost

A pass keeps about 90 bytes per bus of evidence, and a border variable has nine more members on the wire. The share of suspect buses under `field` did not change (0.85%, 18 networks of 8,000 buses).
