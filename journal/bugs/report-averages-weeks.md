# The report averaged over weeks, and passed a bus without a limit

**Found by** an independent tester, as a lead. Release 0.4.0 has it.

**How it showed.** EN 50160's 95% applied to the whole range, so a week with 6% outside passed beside a good one. A bus below every `min_u_rated` was "Met".

**Fix.** Each week is judged by itself. The earliest may be a fragment, in which two bad intervals would be a violation, so its share refers to the bus's longest week. A bus without a range has "No limit".

**Test.** `test_compliance_judges_each_week_and_no_bus_without_a_range`. **Cost.** The report holds one summary per series and week.
