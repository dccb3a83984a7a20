# Sites and tolerated failures

## The problem

Release 0.3.0 knew machines only. An outside check on two control centres and a witness found:

| Layout | Result |
|---|---|
| Two servers per centre, as the manual advised | `init` put two of three stores into the first centre. Its loss stopped publication |
| Six stores | While one centre was down, substitutes put all three copies into the other. Its later loss cost 11 to 18 acknowledged estimates in each of four runs, under a healthy status |
| Five servers | 4 of the 10 pairs stopped publication |

The protocol was not at fault: references name their stores, and the write quorum was already a majority of those.

## One invariant

With `f` tolerated failures a blob has `2f + 1` copies on different machines, and **no site has more than `f`**. A majority is then
always in two sites, and any site's loss leaves a majority. The same holds for the clock stores, the frame witnesses and the consensus members. Roles that
need one survivor have `f + 1` replicas on different machines, in two sites.

One greedy function, `select_separate_nodes`, serves blobs, relocated copies, clocks, area gateways, telemetry connections, `init` and
`reconfigure`. It takes the candidate with the fewest selected neighbors on its machine, then in its site. Machines go first because among
distinct machines the least used site gives the most even spread that exists. Callers differ only in the order of the candidates.

| Option | Verdict |
|---|---|
| Use the site as the only failure domain | Rejected. Five copies in three sites need both levels, and twins in the surviving site must still be on two machines |
| Substitutes anywhere, returned later | Rejected for named sites. Until they return, an estimate depends on one building, and waiting for two sites would stop publication instead. A dead site's store stays named and gets its copy by repair, as with three stores |
| Keep one hash ring over all stores, and skip repeated sites | Rejected by counting: for the order AAAABBW, the first B store gets 6 of 7 of its site's blobs. Each site has its own bucket now; a test checks equal shares. Without sites the selection is that of 0.3.0 |
| Four clock stores on four machines | Removed. They need three answers and tolerate one failure, like three; in two sites they tolerate no site |
| As many consensus members as hosts | For AAB and a witness, four members lose their quorum with site A. `init` takes the most that leave every site a minority, there three |

## Where the sites are recorded

Only in `cluster.toml`, and for an added node in its membership entry. The alternative was the membership record, which needs no
restart. But then the file and the record can disagree, coordinators and gateways could still not be added, and a cluster of 0.3.0 restarts for its upgrade anyway.
A rolling restart converges without a version: each pair of stores compares its inventories when the later of the two restarts, and by then both
have the new file. Nodes report a digest of their sites, so the status shows a machine that was left out.

## A cut between two sites

With the link between A and B cut, and both reaching the witness, each coordinator has its quorums and hears only its own
site's workers. Each would evict the other's, and the placement would alternate for as long as the cut lasts. Keeping a silent site's workers in the
placement was rejected, because after a real loss no feeder would ever regain a twin. The clock stores now relay the heartbeats of coordinators that
do not hear each other, as they already did attempt notices.

## Replacing a site

A replacement keeps the node names, so references, the placement and etcd's member IDs stay valid, and an empty disk is a case that every role already handles.
The only new step is that a joining member which finds its name under another peer URL updates it. The survivors learn the addresses by a restart, which
skips a few snapshots, because all three are needed for the quorum. Pushing addresses through the membership record would avoid that; it was not built, since the etcd client,
the supervisor and the clients' file hold them too.

## A survivor's reboot while a site is gone

This still needs an operator, or `disks_never_restored`. With members A1, A2, B1, B2 and W, and A silent, B1 reboots. Two states look the same to B1, B2 and W:

1. A was destroyed, and B1 has its own disk.
2. A is only cut off from B2 and W. A1, A2 and B1 committed further records, and then B1's disk was restored from a copy taken before.

Resuming is right in the first and loses acknowledged records in the second, and one old disk is within the fault model. So it is a stated limit.

State 2 is impossible once A is shut out of every quorum.

| Option | Verdict (only the last was built) |
|---|---|
| Remove A's members from etcd after a while | Also spares the outage during the reboot. But each disk may then hold another membership, which is what the [fixed membership](fixed-membership.md) got rid of |
| The survivors change the cluster ID by themselves after some minutes | Stops a cluster that publishes and has no spare, and a failure halfway, such as a full disk, needs the operator that it was to spare |
| A member that shuts down in order leaves its log's position with the others | Safe only if it also gives up its boot record, so restarting all processes at once could need an operator. It does not cover a power loss |
| The survivors stop voting when they lose each other | Safe only if no process is ever paused |
| `continue-without` already changes the cluster ID, so let it last (96d05ccd) | The fork records its number of participants, and each keeps a file that says that nobody else has joined. All of them, with that file, may recover alone |

Two members clear the file before another can join, so one old copy cannot hide a join. The first version cleared it only at an admission. A member that came back with an old copy then kept its file for good,
and a second old copy, months later, would have completed the set. Now any serving member clears it when a peer's differs. A planted bug that never clears it fails 20 of 100 seeds of `simulate --consensus`; without it, 1,500 pass.

**That option lost data, and is reverted.** An independent test ran a second `continue-without`, of B after the one of C. B was absent from that fork, so it kept its file, and so did an old copy of A's disk.
The two resumed unattended, and an acknowledged estimate read as skipped. Their bytes equal those of a harmless history, so no rule on them can decide. The simulator's 1,500 seeds had not found it.

## Runs on real processes

Network namespaces with 40 ms between sites, 1,200 buses, on five cores of a host with a load of 100 to 290. The median wait without a fault was 490 to 570 ms. No acknowledged estimate was lost in any run.

| Scenario | Layout | Snapshots lost |
|---|---|---|
| Each centre cut off for 16 s | Three servers per centre | 0 of 22 |
| The same at 4,000 buses, with a median wait of 893 ms | Two per centre | 1 of 23, late at 1,667 ms |
| Each centre destroyed and refilled | Three per centre, seven stores | 0 of 37 |
| The same at a low priority, with a median wait of 771 ms | Two per centre | 1 of 43, late at 1,579 ms |
| etcd's leader fails 20 times | Two per centre | 0; the longest wait was 1,289 ms |
| Each machine runs a tenth of the time, or loses 5% of its packets, for 10 s | Two per centre | 0 of 60 |
| Each pair of five servers fails, without sites | `tolerated_failures = 2` | 0 of 126 |
| The same at a low priority, with a median wait of 1,071 ms; stopped after six pairs | The same | 25 of 86 |

Three further runs, one at 10,000 buses, lost snapshots without any fault and are invalid.

At 40,000 buses, with faults of the full length, all machines shared four cores of a busy host. No acknowledged estimate was lost in any run. The runs span three builds, from `96d05ccd` to `d7f07cef`.

| Scenario | Servers per centre | Median wait without a fault, ms | Longest, ms | Snapshots lost |
|---|---|---|---|---|
| Each centre cut off | 2; 3 | 568; 819 | 995; 1,077 | 0 of 43; 0 of 43 |
| Each centre destroyed | 2; 3 | 449; 791 | 640; 1,348 | 0 of 50; 0 of 60 |
| etcd's leader fails 20 times | 2 | 593 | 1,350 | 0 of 118 |
| The same, beside a test suite on the same cores; alone, with heartbeats of 20 ms | 3 | 700; 842 | 1,760; 1,136 | **2 of 118**; 0 of 108 |
| Each machine slow, then losing packets | 2; 3 | 666; 471 | 1,142; 1,026 | 0 of 167; 0 of 231 |
| Each pair of five servers: with three computing twins on an overloaded host; with standby backups | | 1,011; 474 | 1,648; 1,436 | **12 of 173**; 0 of 129 |

The first runs at that size had a median of 950 ms, and lost one or two snapshots at most site failures, and at 4,800 buses slow machines cost up to eight. I suspected the protocol. But workers compute 19 steps of niceness below their supervisor, so they
had yielded to the host's compilers. A production machine with other work has the same problem.

A cluster of 0.3.0 was also upgraded, and given sites and two tolerated failures, in one rolling restart. Its first centre was then destroyed, and the sampled estimates of every step were readable.

## The simulator

Three seeds in ten have sites, and two in ten tolerate two failures. Their roles go to random machines until the production check accepts the layout, so a seed also tests that check. The properties count machines and sites
without the production code. Of 11,000 seeds at `70248a3e`, six had a violation, none of durability or provenance:

| Seeds | Cause | Outcome |
|---|---|---|
| 9743, 10225, 13016, and 599 outside that range | A storm holds a snapshot until its freeze, and planning, passes and commit then cross the sites: 763 to 879 ms | **The limit was changed.** 750 ms was set for a LAN, and had been applied to the new seeds with sites unchanged. They now get seven round trips more. Seeds without sites keep 750 ms |
| 12763 | Shedding after a step of the clocks | [Fixed](clock-steps.md) |
| 8317, 10215 | A repeated activation's reply needs the log since version 1, read at one archive per etcd request. The simulator's archives hold 2 records, not 256, and its client waits 1.5 s | Fixed: one read now takes all archives of its range, with one round trip per level of the tree |

Was the longer limit justified? Seeds 0 to 19,999 ran again with 750 ms for all, after the archives' fix and before the coordinators were split into areas.

| Seeds | Result |
|---|---|
| 9, all with sites | 757 to 888 ms, so at most 3.5 round trips over. In seed 599, without an election, a storm holds the snapshot until 363 ms, and the stages that follow take 480 ms at a round trip of 40 ms. No design meets a LAN's limit there, so the allowance stays |
| 11788 | 1,534 ms, beyond the deadline. A stream is absent for the first time, the commit follows at 1,165 ms, and an election of 329 ms holds its reply. Room for that would take an input cutoff of about 710 ms, which would drop late frames in every snapshot to save a rare one. It counts as the known issue of long elections |
| 3637, 10118, 16338 | The checker took a change of the kept causes for one of the tolerances. It has been corrected since |

Seeds 0 to 9,999 at `d7f07cef`, with standby backups, had 20 violations: 15 of a new invariant about the first version, one of a [shortcut in the repair](idle-cost.md#the-stores) that is removed, and four of availability (582, 1369, 6195, 6727).
In 1369, during a cut between two sites, a primary's notice for one plan held back its backup's pass for another. The other three were not diagnosed.

`test_sites.py` had a period of 1 s, where the other fault tests have 500 ms. It passes at 500 ms on a loaded machine, and now uses that.

Planted bugs, each in seeds 0 to 199:

| Bug | Seeds that fail | First property |
|---|---|---|
| A substitute may be in any site | 6 | durability |
| Two of five copies are a quorum | Seed 5; that run did not finish | durability |
| Twins ignore sites | 11 | recovery |
| Two twins with two tolerated failures | 33 | recovery |
| The first three stores give the time | 1 | clock safety |
| The clocks are always believed | 17 | topology log |
| The layout check ignores a site's loss that only stops publication | 20 | durability |
