# Opening an overloaded tie between areas left its alarm active

**Found by** black-box testing.

**How it showed.** The tie's published loading was 0, but its alarm kept the value 1.82, with `data_missing`, for ever.

**Cause.** Once its from end is open, the zone of its to end reports a branch. The first area's plan still listed it, so the monitor did not look elsewhere.

**Fix.** In the [search for elements](alarms-keyed-by-area.md), a branch is found only in the zone that reports its loading. A line whose rating an activation removed would have been stuck likewise, and now leaves its alarm.

**Test.** `MovingAlarmsTest.OfATieBetweenAreasClearsWhenItIsOpened`. **Cost.** That of the search.
