# Telemetry kept the previous model's sigmas and tap range

Found by black-box testing. After an activation, a disabled sensor was still used, and a valid tap was refused.

The points copied them from the model at the gateway's start.

They are copied again at each activation, and a refused tap is reported again if it now fits. Rebuilding the receiver would drop
the connections and holds of both gateways at once. Omitting the sigma from frames does not cover holds and sums. A row that needs
a restart is reported as a problem.

Test: `test_points_follow_an_activation_and_a_rollback`. Cost: every telemetry gateway polls the log. The first snapshot of a
model can have the old sigmas if the gateway is still loading it.
