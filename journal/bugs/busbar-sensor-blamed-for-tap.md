# A wrong tap of a substation was found, and its good busbar sensor was rejected as well

**Found by** a test: `test_tap_is_named_anywhere_in_its_range` passed only with a learned `sensor_fault` of 1e-4.

**How it showed.** At a `sensor_fault` of 0.002 or more, the sensor was listed as rejected with a normalized residual of 0.1.

**Cause.** The zone sent the tap and the lone sensor up. The substation's own coordinator tested both anew, rejected the sensor as checked, and eliminated it. Only the next level has the feeders' readings.

**Fix.** A coordinator that sends up an unchecked tap also sends the rejected voltage readings at its two buses.

**Test.** `test_wrong_tap_of_a_substation_leaves_its_sensor_accepted_where_faults_are_common`. **Cost.** Such a reading counts toward a cluster at that border, if it stays rejected.
