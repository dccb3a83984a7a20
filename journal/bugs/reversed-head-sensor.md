# A reversed head sensor turned a drop into a rise (accuracy-7, K330, K331)

**Found by** an independent tester, with OpenDSS as the truth.

**How it showed.** An unmetered feeder without generators exported its peak load. Voltages were up to 0.17 pu too high, without a cause or a rejection.
The tester's script already passed, but only because a lone voltmeter has a σ of 0.022 pu. With three voltmeters at the busbar, 10 of 11 cases on IEEE 13, IEEE 123 and EPRI K1 were 7 to 20 σ off.

**Causes.** The table had no fault that a sensor's phases share, so a reversal cost the odds of three faults. And the heavy tail of the load level, once selected, had no rivals, although it made every load export.

**Fix.** `hypotheses/sensor_faults.cpp` gives all phases of a voltage or flow sensor one gain error. In a feeder with a load factor, a flow sensor may also have the gain -1, and that competes with a change of the level.
The values still follow the reading, because generators that the model lacks read alike.

| Attempt | Cases over 6 σ, of 20 |
|---|---|
| One gain error of any size, screened as if the phases were independent | 7: the level's tail won, or the screening dropped the fault |
| **That, scored exactly, and the reversal as a rival of the level** | 0 |

Letting every gain error compete with the level was not built: no overload of unmetered loads could then show.

**A wrong step.** The first version let a sensor's common fault stand beside that of one phase. Both cancel the same observation, so the evidence was unbounded, and 26% of a per-phase preset was suspect. `test_field_conditions` caught it.

**K331.** A loading's error bars now also cover the whole sensor's fault if that of one phase is listed. On IEEE 13, 1 of 352 fresh cases is over 6 σ off, against 9 of 350.

**Still open (K570).** A feeder's table cannot widen the buses of the feeder above. Those were 10 σ off on EPRI Ckt5 with a reversed sensor. They are also what remains of K330: with one of two voltmeters wrong,
3 of 800 cases mislead, before and after, now only at the busbar and above it. The shift would have to travel with the border, and be weighed against the substation's own voltmeters.

**Cost.** 1,080 balanced events score the same. Four per-phase presets under field conditions have the same errors, sigmas and suspect zones, with dense and with sparse metering.

**Tests.** `test_sensor_faults.py`.

## What an independent tester found

**K615.** With three voltmeters at the busbar, 8 of 30 fresh cases on IEEE 13 still mislead, by up to 0.2 pu, nearly all above 85% of the specified load. So does the unchanged feeder, at 15 σ. On IEEE 123, none of 10 does.
The reversal's probability falls from 0.99 at half load to below 0.01. One cause is that its gain scales the power at the far end of the measured branch, and so reverses that branch's losses too.
Scaling only the reading left 5 of 30, and was not kept. The guess for the rest is that the table is linearized at the export, 0.2 pu from the truth.
With two reversed phases, 4 of 10 cases on IEEE 13 mislead, and with one, 2 of 10 at one bus. Before the fix, 10 and 2 did.

**K616.** K331 remains in 5 of 615 fresh cases on IEEE 13, at 7 to 16 σ. With the sensors and the fault of its test, and other true loads, 8 of 45 are over 6 σ off.

**True export** from generators that the model lacks misled in none of 48 cases, and as many overvoltages were significant as before. A lone head sensor is then listed as a cause, although it is right.
