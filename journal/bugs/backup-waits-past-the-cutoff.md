# A slow primary kept its backup waiting past the factor cutoff

Found by the simulator. A backup waited for a live primary twice as long as its own passes took. With frames at 900 ms and passes of 100 ms, that ended after the factor cutoff, so one slow machine made zones stale.

After the input cutoff, only the primary's report now holds a backup back. It still runs its own feeders first.

Test: `FaultToleranceTest.BusyTwinCoversASlowWorkerIfFramesAreLate`.
