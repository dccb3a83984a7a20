# An election after a switching storm exceeds the simulator's limit of 750 ms: open

Recorded by the project as K53, from seeds that replay only on their commits. A storm holds a snapshot until its freeze at 380 ms, and an election of 460 ms follows.
A test without a seed now shows it: the estimate is complete after 868 ms, within the deadline. The only fix, an earlier freeze, was
[built and removed](../switching-storms.md#the-restart-window), because it publishes estimates that lack a reported change.

Expected to fail: `ElectionAfterASwitchingStormKeepsTheLimitOfOneFault`.
