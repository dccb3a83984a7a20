# One cut link kept the whole cluster from recovering

Found by black-box testing. With the link between two of four members cut, nothing was published after a reboot, although the
cluster would have recovered with either of them switched off.

The planner named every waiting member that it heard. A member adopts a plan only if it hears all participants, and a voter starts only
when all have adopted it. The simulator cut single links too, but restored them before it expected progress.

| Option | Verdict |
|---|---|
| After a timeout, plan with fewer members | Helps four or five members. Three need all, so the operator's command would be the only way, and it must then beat the safe plan |
| Choose the largest set of members that all hear each other | The same limit, and the planner's election must follow that set |
| **Each message carries the sender's last messages from its peers** | Chosen. Every view is complete, and no rule changes |

Safety needs no new argument: the protocol already tolerates delayed, duplicated and reordered messages, and a relayed one is all three.
Only messages of the last three ticks are relayed, so that a dead member does not stay visible for twice the timeout. Two things still need
real links. A quorum that resumes counts only linked members. And the first plan prefers voters with a link to the newest log, which may be
the only one that can lead; otherwise each wrong choice costs a stall timeout.

Cost: a message has up to five states instead of one, about 1 kB ten times a second. A member without a link to the leader still
cannot rejoin, which the status shows.

Tests: `RecoversWithAnyOneLinkCut` in `tests/unit/storage/member_supervisor_test.cpp`. Every seed of `simulate --consensus` now ends
with a reboot under a lasting cut link, read-only disk or full disk.
