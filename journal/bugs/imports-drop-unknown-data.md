# Imports dropped or misread what they did not know (reported-2, 4 to 8, 10 to 12 and 14 to 16)

**Found by** an independent tester, from other projects' public bug reports. The comparison showed none of the CIM errors, because it solves the same translation.

| Input | Cause | Fix |
|---|---|---|
| A CIM association written at its other end | Each reader looked in one direction | The model stores every association in both. The inverse role is the declaring class's name, with five exceptions |
| Any attribute without a reader | Nothing tracked them | Objects record what was read, and the rest is listed by class. One line per attribute gave 60 lines for IEEE 13 |
| The state of a pole, a capacitor's phase or one terminal | A normal state could override a present one, and one terminal disabled all | A present state wins, and a terminal opens only itself |
| A tap table, a ratio as `step`, a phase shifter, `Terminal.phases` alone | Ignored | Refused, with the element's name |
| A load between two phases | OpenDSS writes the total into both, or the phase `s12` | Both become one leg |
| A generator behind a delta winding | Always a grounded wye | On an ungrounded bus it is a delta, which costs a second solve |
| A bus at 2.31, 1.75 or 0.034 pu | OpenDSS takes the nearest base to the first conductor, and only ungrounded buses were corrected | A grounded bus gets the base that fits its phases without load, or is refused |
| A four-wire cable lost its rating | Its neutral starts at ground, which named no wire | Its ends are exchanged |
| A de-energized appliance had its nameplate power | Only the solution applied the multipliers | They and the irradiance apply |
| pandapower's `df` | Dropped by the converter | It scales the rated power, and the percentages that refer to it |
| Phase-shifting and second tap changers | Ignored | Refused away from neutral, and listed at neutral |
| A delta generator; `Dyn` with a shift of 0 | Only loads were wired; the shift was passed on | Wired; the shift becomes 30°, with a note |

**Not done.** `neutralU` is only listed, since OpenDSS writes the regulator's base voltage there.

**Tests.** `test_import_cim.py`, `test_import_opendss.py` and `test_import_pandapower.py`.
