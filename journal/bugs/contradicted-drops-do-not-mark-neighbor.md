# A wrong tie moved the substation's voltage by 6 σ, and only the feeder was suspect

**Found by** a test: `test_wrong_tie_state_is_named` passed only with a learned `sensor_fault` of 3e-4.

**Cause.** A contradicted branch counted like one rejected sensor toward a cluster at the border. Two are no cluster where faults are common, but no sensor's fault explains them.

**Fix.** It counts as two, since a wrong switch is about as rare as two faults.

**Test.** `test_substation_beside_contradicted_branches_is_suspect_where_faults_are_common`. **Cost.** The substation of such a feeder is suspect more often.
