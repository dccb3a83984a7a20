# After a clock had been ahead, nothing was published and nothing said why

Found by black-box testing. The clock was an hour ahead for 2 s. The coordinators skipped every snapshot up to that time, so nothing was
published for an hour, also after a restart. `/readyz` was 200, and the status blamed the sources.

A coordinator is now unready, and gives the cause and the remaining time, while the log is further ahead of the cluster time than a frame may be.

The outage itself remains. An outcome is final once a client may have read it, so it could only be prevented:

| Option | Verdict |
|---|---|
| Ignore a step that the monotonic clock does not share | A suspended VM, and the correction of a clock that was behind, look the same. A wrong clock at boot shows no step |
| Skip nothing until a frame of a later snapshot arrives | Sources that share the clock send one. And an outage of all sources would no longer be reported as skips |
| The same, only after a step | A switch during the step starts its version at the wrong time, and no later version can start earlier. Estimates would resume under an outdated topology, which is worse than the outage |

Test: `tests/unit/api/clock_step_test.cpp`. `tests/system/faults/test_clock_step.py` has the outage as an expected failure. The reproduction script
can no longer finish, because it waits for a healthy status after the restart.
