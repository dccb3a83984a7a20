# `points check` refused a correct 240 V meter (clients-8)

**Found by** an independent tester: "far from the rated voltage (measured 1.162 pu)" for 241.7 V across a center-tapped service.

**Cause.** Every leg between two phases was rated at √3 times the voltage to ground.

**Fix.** A reading that does not fit that value is judged by the leg's scale in the plan, which follows the windings.

**Test.** `DiagnosisTest.MeterAcrossACenterTapIsRatedAtTwiceTheVoltageToGround`.
