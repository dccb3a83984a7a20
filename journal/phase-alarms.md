# Alarms per phase

## Problem

A bus counted with its worst phase. If the low phase lost its value, the other two showed a recovery. A wide sigma of one phase could hold the alarm of another, and a sag on a second phase joined an acknowledged alarm silently.

## Options

| Option | Verdict |
|---|---|
| One alarm, with a mask of its phases | Every rule needs the mask, and the largest state is within 4 kB of etcd's request limit |
| **A kind for each phase** | Chosen. Elements, sigmas, lost readings and causes are then per conductor, with no new rule and no stored byte. A three-phase sag gives three alarms |
| Unbalance as the deviation of the magnitudes | Its sigma has a strict bound, but it includes the zero sequence, which the usual 2% limit does not |
| **The negative sequence, from the three line voltages** | Chosen. It needs no angle frame and no phase order |

An estimate has no covariance between phases, so the sigmas of derived values assume that the errors add up. On 8,000 buses of the preset under field conditions, in two snapshots:

| Errors within | 1 σ | 2 σ | Largest |
|---|---|---|---|
| Unbalance, 8,933 values | 98% | 100% | 1.6 σ |
| Line voltage, 26,799 values | 82% | 99% | 3.3 σ |

So the sigma of the unbalance is about 2.5 times too wide, and its alarms need a larger excess than they could.

## On a cluster

The IEEE 8500-node feeder under field conditions, 20 snapshots, with a gateway, a worker and a coordinator killed: all were hits, and the evaluation had reached the last one 3 s later. The 7 confirmed alarms of voltages and unbalance
were within 2.3 σ of the truth. Of 8 unconfirmed ones, 3 were true, and 5 had the values of faulty voltmeters. The 4 overloads were not compared.

A review found that an activation of the other mode left the old kinds active for ever. A bus that has no value of an alarm's kind now counts as removed.

## Limits

- Per-phase zones are not screened, so all their flows are computed. That is not timed apart from the above.
- An overload and an opening name no phase.
