# The console's charts mixed phases, and hid gaps

**Found by** an independent tester in Chromium. Release 0.4.0 has all of them.

| Finding | Cause | Fix |
|---|---|---|
| The long trend reached the right edge without data (view-4), showed another quantity (view-6), and marked no outage (view-9) | It had rules of its own | Both trends load rows of one type, and `charts/trend.ts` selects them and inserts the gaps |
| A phase's trend became the mean (view-5), and changed its phase by itself | It followed the newest estimate's worst phase | The phase is part of the selection |
| The profile jumped between phases (view-7) | Each bus showed its own worst phase | It follows one conductor. Beyond a center tap, the angles say which |
| The profile omitted the source (view-8) | A feeder with a source has the ID of a bus, which was taken for its head | It starts at a source, or at the head branch |
| A dead phase ranked as the lowest voltage (view-9) | Only the bus's status was read | It has no rank, and its bus counts as de-energized |
| Reported values were numbers without a subject (view-10, 11) | The status did not say what a point sets | It has `terminals`, and the console uses words |
| No way to confirm a state (view-12); releases were omitted (view-13) | Not built | *Keep state*; a row for each release |

Smaller ones: the preview counts buses and names the phase, a viewer can open it, the selection follows a renumbered bus, an unconfirmed alarm shows its cause,
a restored sensor is not "corrected", the card labels its sigma and omits dead line voltages, and *Dismiss* is legible.

**Test.** `test_phase_charts.py`, `test_renumbered_views.py`, `test_switch_doubts.py` and `test_misleading_views.py` in `tests/system/console`.

**Cost.** One more field in the gateways' reports.
