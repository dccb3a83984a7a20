# A review of the coordinators' bus shifts

It covers e5d4d643, the deferral of doubted flows, and the calibration's taps in suspect feeders, and is independent of their implementation. All readings are simulated. **It found no bug.**

## Do the wider error bars cost anything?

Each row compares the commits before and after on the same files: four snapshots of 8,000 buses, or 4,000 per phase, from seed 88100. A value misleads if it is 6 σ and 0.005 pu off outside a suspect zone.

| Networks | Seeds | Sigmas that more than doubled, % | Suspect buses, % | Misleading values, % |
|---|---|---|---|---|
| Field | 8 | 0 | 0.2 in both | 0 |
| Field, urban | 8 | 4.8; 22 in the worst seed | 1.6 to 0.4 | 0 |
| Field, sparse | 8 | 0.1 | 0.03 to 0.07 | 0.007 in both |
| Field, 3% of the voltmeters | 8 | 0.1 | 0.5 to 0.6 | 0.045 in both |
| Harsh, dense meshing | 8 | 0.02 | 0.7 to 0.4 | 0 |
| Field, an unreported switching in each snapshot | 8 | 4.2 | 5.5 to 3.9 | 0.001 in both |
| Field and held | 5 | 0 | 1.2 in both | 0 |
| Clean, urban, extreme loading | 5 | 0 | 0 | 0 |
| Field, per phase | 8 | 1.2 | 1.6 to 1.0 | 0 |
| The same, sparse and densely meshed | 5 | 0.03 | 12.6 to 11.5 | 0.001 in both |

The RMS errors and the time of one thread changed by less than 1%. On urban meshes, the price of fewer suspect zones is wider error bars without any event.

## Other attempts

| Attempt | Result |
|---|---|
| A cluster with two areas and 6,000 buses under the promise checker: four joints of 3 Ω near the busbars, a faulty busbar voltmeter in each snapshot, 15% of the other voltmeters, and unreported switching | It passed with 4,301 border values and 26 audits. Four of 30 snapshots were skipped, with a period of 1 s on three shared cores; that was not examined |
| The same files offline, against the truth | No value misleads. The suspect buses fell from 49% to 27% |
| `checker_limits.py` on six densely meshed networks from seed 88300 | No correct estimate of 36 was refused, and all 24 planted errors were reported |
| `calibration.py --tests findings` under `harsh`, nine networks from seed 88400 | All 76 findings are real. The counts are those of the earlier commit |

No system or unit test became looser. The checker's upper limit on a widened sigma did, since it now allows for the errors of the feeders within three hops. Its lower limits are unchanged.
