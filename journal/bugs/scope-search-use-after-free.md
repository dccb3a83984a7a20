# A gateway crashed while examining many alarms

`test_watch_reports_the_end_of_alarms_that_leave_the_list`, with 250 alarms on a loaded machine, lost its connection to a gateway. The kernel's
log had the address of the fault, in the insertion into a map of `PublishedFeeder`.

`ScopeSearch` reads an earlier and a later snapshot at once, and each read writes into the search. Only the last continuation owned the search.
`join_futures` ends at the first error, so after one failed read the other wrote into freed memory. Each read now owns the search too.

I found the cause by reading. That test shows the crash only when a read fails, so `scope_test.cpp` makes one fail.
