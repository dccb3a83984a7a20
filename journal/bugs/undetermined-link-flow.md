# An undetermined link flow was published

## Symptom

A black-box test joined two nodes with unmetered loads of 2,000 and 100 kW by a link. Its flow was published as 1,050 kW.

## Cause

Unmeasured appliances of a bus take equal shares by convention. Node injections and link flows took those shares as determined.

## Fix

The injections of such nodes are unknown. The link flows are solved with one more right side, an arbitrary zero-sum injection at those nodes, and a link that carries any of it has no value.
Withholding all links of the bus would have been simpler, but loses flows that are determined.

## Test

`tests/system/test_unusual_readings.py`, `test_link_has_a_flow_only_if_the_readings_determine_it`.

## Cost

Flows are derived when they are read, so stored estimates at first [lost these values too](upgrade-changes-stored-flows.md).
