# A frame that was routed again after an activation had frozen values

Found by the simulator (seed 72007120 at `f6a69a79`), as an estimate that differed from its recomputation. A gateway that learns of an activation late routes a frame under both models.
The new model's freeze detector copied the sensors' histories, but not the streams' last snapshot IDs. So the same frame counted as a repetition, and one repetition freezes a sensor with a fine resolution.
The estimate lacked those good readings.

The snapshot ID is now copied with each history.

Test: `FreezeDetectorTest.FrameThatTheNextModelReceivesAgainIsNoRepetition`.

On real processes, 200 snapshots with 67 activations then marked no good reading as frozen, and found a stuck sensor at once.
