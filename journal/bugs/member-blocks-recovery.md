# One member that could not take part blocked every recovery

| Case | Found by | The member | What happened |
|---|---|---|---|
| 1 | A black-box test | Has a read-only disk | It could not record a plan, so it never adopted one, but it stayed a participant |
| 2 | A unit test | Alone has the newest log, and its etcd exits at each start | Every plan made it a voter |
| K39 | The journal | Alone has the newest log, which is that of a learner of 0.1.0 | The same, with a stall in place of the exit |

In each case the cluster would have gone on, or offered `continue-without`, had that machine been off. So the member now acts as if it
were: it sends nothing for 10 s, at once if it cannot record a plan, and after three failed plans that needed its log. A silent
member is a partition, for which safety is already proved. Excluding it on the planner's side would have needed a timeout there, and
a rule for members that disagree about it.

The new phase of the simulator then found a slower form, in 1 of 12,000 seeds. A retry drew its voters at random, so with four members
it chose the one with the full disk three times out of four, and 5 s passed between attempts. Members now report their failures, and a plan
prefers those with the fewest.

What remains of K39: with three members, the two others cannot prove that they have every entry, so the operator must run the command.

Tests: `RecoversWithout...`, `OffersToContinue...` and `AvoidsAVoter...` in `tests/unit/storage/member_supervisor_test.cpp`.
