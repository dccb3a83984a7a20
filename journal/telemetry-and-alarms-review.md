# An independent review of lasting exclusions, the telemetry role and the alarms' examinations

It covers b1875299 to 2a602e04. Each scenario ran once unless stated, on real processes with small networks, on a busy machine.

## Consensus

Machines A, B and C have one member each. Every scenario starts with `continue-without` C, a copy of A's disk, and a reboot of A, which needed no operator.

| Scenario | Result |
|---|---|
| C joins. B stops, and A and C publish. Both stop, A's copy is restored, and A and B boot | They wait. The estimate is unchanged when C returns |
| B is paused, and C boots | A does not admit C alone. The cluster is healthy after B resumes |
| B stops, C boots, and the printed `continue-without` B runs. A and C publish and stop. A's copy is restored, and A and B boot | **Loss.** They resume, and the acknowledged estimate reads `skipped`. When C returns, it keeps its log and the status reports the loss |

The loss occurred in 3 of 3 runs, and not with the executable from before 96d05ccd. It needed default settings and one old disk, and no `--accept-loss`.

**Cause.** Two members clear `etcd.exclusive` before a *join*. A second fork is no join: only one member of the first takes part in it, and that one's disk may be the old copy.
B and the copy then equal the disks of a history without the second command, so no rule on those two disks can refuse. The simulation's `test_reboots_after_exclusion` ran only one command.

**Fix.** 9e6ed812 reverts 96d05ccd, so each reboot of a survivor needs an operator again. `test_old_disk_from_between_two_exclusions_needs_an_operator` keeps the scenario.
The alternative, not built, was a condition that forbids the restore of a copy from before the second command.

## Telemetry

With mosquitto, two gateways and `complete_messages = true`, no scenario failed.

| Scenario | Result |
|---|---|
| A message omits one of its topic's two values | One is measured, the other held |
| One gateway is paused during two messages, resumes, and the other restarts. Each gateway, with and without device times | The last value is held, 4 of 4 |
| The same, with a restart of the broker between the messages | 4 of 4 |
| A withdrawal dated an hour ahead, and a restart of each gateway | Nothing is held |
| A gateway's own point map is edited after an activation | Both warn, also after restarts, a model activation and a pause. Reverting the edit ends the warning |

## Alarms

| Scenario | Result |
|---|---|
| Seven kinds of violation. All sensors stop, a load is switched off, and random subsets return. Seeds 201 to 204, two of them with a retention of 4 s | None of 83 alarms clears early. All clear within two snapshots of the recovery |
| One voltmeter shows 0.92 or 0.85 pu from a sag, a load or a joint. It stops and returns twice, and half of the 12 feeders are transferred meanwhile. With and without a retention of 3 s | None clears early. Nine clear after the recovery. **K75:** the three at 0.85 pu with a transfer do not |

**K75** needs no lost reading. The deep sag puts the source's bus and the busbar into the alarm. The transfer lengthens their path to the voltmeter, and they then have 0.993 ± 0.027 pu, within the margin of the limit.
The alarm was still active after 30 snapshots. It clears in the first one without the transfer, or if the transfer precedes the sag, because those two buses then never join.
Release 0.3.0 fails the same test. The margin works as documented, but nothing ends such an alarm, and it mostly lacks `data_missing`.

## Replaced tests

By reading only. The tests in virtual time have the assertions of the deleted files, and demand each power in the next three estimates instead of eventually.

| Change | Verdict |
|---|---|
| Two of the four variants of `test_telemetry_faults.py` | **Lost**, as [recorded](telemetry-role.md#replaced-tests) |
| The point map of the previous model during a replay | **Narrower.** The merged test activates the point map first, so no replay covers a model activation under a gateway's own files |
| A real bridge repeats a retained message | Narrower: a simulated message without a time stands for it |
| A gateway with invalid files | Narrower: the other gateway's readings are checked while it is down, not while it restarts repeatedly |
| `SeededLostReadingTest` starts its baseline from the examined state | **Looser.** A seed whose alarm only an examination raised was always checked. Now it is skipped while the baseline keeps that alarm, so an alarm that outlasts such a recovery passes. The skipped seeds were not counted |
| The seeded alarm tests in ten parts | The same seeds. The parts' minimum counts add up to more than before |
| The telemetry simulation's exemption for equal times, and its wait for an announced report | Looser, each for a case that times cannot order |
| K19's test | It asserts one hint per missing part, and none after the store returns. The growth remains, as a limit in the [storage page](../docs/storage.md) |
| The site tests at 500 ms instead of 1,000; the two alarm tests without their extra snapshot; the removed markers | Stricter |

## Not tried

Five members and sites, phasor units, alarms in several areas or per phase, and budgets that run out.
