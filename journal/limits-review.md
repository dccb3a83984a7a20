# Review of planning per area, at 4 million buses

Commit `2ad3db33` on [48 machines of 8 cores](where-the-time-goes.md#4-48-machines-of-8-cores), for 45 snapshots without failing streams. Each snapshot had 20 switching events, and the twelfth 500 more.
From the sixteenth on, all processes of one machine were killed or paused for 5 s, every 10 s: the machine of a coordinator, three with etcd members, and two that hosted top regions.
The replayers compared every published value with the truth, and the versions that they read with each other. The promise checker did not run.

| Attempt | Result |
|---|---|
| Two readers see different versions or statuses | Never, in 674 topology versions |
| A wrong value | RMS error 6.4e-4 pu and coverage 95.9%, as without switching and faults |
| A coordinator's restart | It had its model after 2.4 s. Before the element table was packed, that took 17 s on one core |
| The burst delays only its own areas | No: its snapshot was skipped. But its 500 events touch every area. The ingest ended at 472, 677 and 1,515 ms instead of about 150, 330 and 500 |
| Four kills | No snapshot was skipped. After the kill of the coordinator's machine, two estimates lacked a stream whose frame had been sent in time |
| Two pauses | Each skipped the snapshot in flight |
| A slow host of a region | One took 170 ms for a downward step of 12 ms. Its subtree waited, although its twin had the same correction |

The cluster was shedding load throughout, so no snapshot was a hit, and these runs do not show what the faults cost a cluster with slack.
