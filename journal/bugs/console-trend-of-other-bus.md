# The trend showed another bus's voltages

Found by black-box testing.

## Symptom

After an activation that gave a bus's ID to another bus, the trend joined both. The tutorial's converter caused such models: dropping one bus shifted
177 of 178 IDs, and the activation kept switch states by those IDs.

## Cause

The trend ignored each row's topology version. The converter numbers all elements in one sequence.

## Fix

A row of an earlier model is a gap. The tutorial derives each ID from pandapower's table and index. A hash of both into 31 bits was rejected: some
IDs of a 40,000-bus network would collide. So only the kind of element is hashed, into one of 2,000 blocks; the converter's kinds do not collide. The
tutorial also keeps the network's frequency, and no longer uses a deprecated name of power-grid-model.

## Test

`tests/system/console/test_renumbered_views.py`, since the trend [follows its bus](reads-follow-an-id.md), and
`test_network_file_keeps_the_frequency_and_the_ids_of_a_revised_network` in `tests/system/cluster/test_tutorial.py`.
