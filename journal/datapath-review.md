# An independent review of the outstations

An independent test ran the IEC 104 and DNP3 masters on real processes with two gateways, at a period of 1 s, on four cores of a busy host.
The outstation counted its power up every 0.1 to 0.4 s, so that each published value has a known age, and toggled its breaker at random.

| Test | Result |
|---|---|
| Ten runs with seven faults each: the connected gateway killed or paused, the link dropped, the outstation paused | In the nine that ended, the log had the breaker's last state. No value was from the future, and none that was `measured` was old |
| The connected gateway is paused while the breaker opens and closes, and resumes with the opening in its socket | Both protocols: the log has both changes in order, and the power is the newest |
| 501 toggles at once | The last state is logged |
| An invalid power, and a tap position of 60 | The power is absent and the tap unknown. Both recover |

| Finding | Evidence |
|---|---|
| A held value went back | IEC 104, one run: the outstation stalled 48 ms after a snapshot with 410 kW, and the next had 407 kW, 1.85 s old. Probably the standby's copy lacked the unconfirmed snapshot, and its frame won |
| One estimate had a meter's reactive power without its active power | DNP3, the tenth run, whose script stopped there. The same seed did not repeat it |

The changed tests are as strict as before. Two of the collector got a silent peer, and new ones cover a lone gateway.

Not tested: TLS, concurrent masters, per-phase maps and load profiles.

## The speculative manifest and the limit of deferred taps

Commit `a246079e`, on real processes. Nothing was found.

| Attempt | Result |
|---|---|
| The promise checker at 800 buses, with 45 pauses of one to three stores for 100 to 350 ms, between 350 and 1,050 ms | Passed. 45 of 48 snapshots were published, four with a missing stream and three with conflicting frames |
| 12,000 buses in three areas, `field,held` and `harsh,held`, 12 snapshots, against `f6a69a79` | The same RMS error, largest error and coverage. That coverage is only 87% and 88% in both |

The speculative manifest helps only a network with one area, because a region has no draft before its confirmation.
