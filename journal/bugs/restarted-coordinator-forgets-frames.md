# A restarted coordinator did not learn of accepted frames

Found by black-box testing. Frames arrived 5 s early, one coordinator restarted, the status was healthy, and the other coordinator stopped. The snapshot was
skipped with "no frame reached a coordinator", although both gateways held its frames.

Only a message creates a round, and gateways and workers send each once. A coordinator that has started now asks each gateway, with the reply to its first
heartbeat, to repeat the notices of the undecided snapshots. The round then requests the factors as after any lost message.

Asking the frame witnesses in every period was the alternative. An idle cluster would pay for that all the time, in each area. The fix costs one message
per gateway and start, and a digest per undecided frame.

Test: `FaultToleranceTest.RestartedCoordinatorLearnsOfEarlyFrames`.
