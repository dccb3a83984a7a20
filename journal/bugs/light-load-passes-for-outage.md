# Light load passed for an outage

**Found by** black-box testing. At a tenth of the specified loads, which had no meters, 19 of 40 clean snapshots were suspect.

**Cause.** A small flow was compared with the priors of the loads beyond it. Without metered loads those have a level of 0.7, although the flow at the feeder's head showed 0.1.
The reading's own value was not subtracted from the expected one either.

**Fix.** The nearest measured flow above scales the expected power and its spread down. An outage lowers that flow too, but the spread is relative, so a zero stays as significant unless the sensor's noise hides it.

**Test.** `test_light_load_without_meters_is_no_outage`. **Cost.** It [hid large outages](large-outage-lowers-load-level.md). A head flow has no flow above it, so one within 6 σ of zero can still be suspect.
