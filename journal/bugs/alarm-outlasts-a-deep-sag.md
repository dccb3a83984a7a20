# An alarm outlasted a deep sag

K75 described it after a transfer, but it needed none. A sag to 0.8 pu puts every bus into the alarm, also one at 0.02 pu of sigma, far from the only voltmeter.
To leave, a bus had to be 2 σ inside its limit. At a normal 0.985 pu it never was, so the alarm stayed, and later violations of the feeder joined it silently.

That bus at 0.985 and at 0.945 pu gives the same readings, before the sag as after it. So no rule can prove its recovery, and the output must say so.

| Option | Verdict |
|---|---|
| The margin uses the sigma with which the bus joined | Fixes the transfer only |
| No margin once no loss explains the recovery | A slow recovery would clear about 2 σ early, also where the sensors could decide it |
| A bus leaves if it is further inside than a recovered one | Fails with the usual voltmeter at the busbar |
| Treat unmetered loads as passive | The same, and it is wrong with rooftop generation |
| **The bus with the most significant violation needs its margin, and the others then only the deadband** | Chosen. The alarm has `uncertain_recovery`. It applies only if no lost reading has cost precision |

The first version stored that bus in the alarm, and the largest state then exceeded etcd's request limit. The examination now finds it in the violation's snapshot.
Loadings keep their margin, because the branches of a feeder share no level.

The second version cleared true alarms in the seeded test of lost readings, which I had not run: only rejected voltmeters showed them, so the "most significant" bus had never been in violation.
That bus must now have had a significant violation, and no rejected reading may still show one. An alarm that only a rejected voltmeter showed therefore keeps the full margin.
Seeds 1 and 101 to 106 then had no wrong clear and no held alarm.
