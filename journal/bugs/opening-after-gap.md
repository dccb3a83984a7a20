# An opening raised no alarm if its sensors had missed a snapshot

**Cause.** Zeros were compared only with the previous estimate, and only if an estimated current had fallen by 30%.

**Fix.** The estimator lists the zero readings of each section without a supply (`ZoneResult::zero_sensors`). For a new one, the gateway reads earlier inputs until that sensor has delivered, for at most 30 estimates.
If it was running then, all sensors that ran in that snapshot count, so zeros that arrive in different snapshots are found too. An examination that fails or is postponed is repeated.

**Limit.** After a longer gap, loads that stopped one after another read like a section that was cut off. No alarm is raised, as for loads that are idle when the cluster starts.
