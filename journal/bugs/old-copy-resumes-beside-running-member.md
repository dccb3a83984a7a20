# An old copy resumed beside a running member that lagged

Found by black-box testing. One disk was an old copy under `disks_never_restored`. A lagging and the newest member started, and the newest one's etcd was paused. The old copy
resumed and elected the lagging member, which dropped 7 of 7 acknowledged estimates although every store had seen them.

**Cause.** A member resumes unless a quorum lacks a commit that a store has seen. A running member reported no position while a quorum was active, and counted as having the commit.

**Fix.** A member that resumes keeps reporting its position until it has a leader. Any running member reports it while none serves and one waits. Until then, a member that lacks
the commit delays its start. It stays able to resume meanwhile, because a needless recovery plan had caused an earlier bug.

**Cost.** A lagging member can start one tick later during an election.

Test: `ResumeDecisionTest.LaggingMemberWaitsForThePositionOfARunningMemberWithoutALeader`, which fails without the fix.
