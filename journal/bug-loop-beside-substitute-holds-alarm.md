# Closing a loop beside a substitute keeps a relieved overload active

Found by a tester, core7-1. **Open.** After a tie closed, a loading was published as 0.76, but its alarm stayed at 1.23. The neighboring feeder had one pseudo value of 5 kW. 0.2.0 clears it.

The loop doubles the standard deviation and has no bounded exposure, so the shares decide, and any substitute doubles a stored share of 0.

No fix was built. A new reference share after switching would clear it, but also a real overload whose meter fails at that time.
The [exact test](bug-lost-readings-judged-by-feeder.md), each element's variance from substitutes, would replace all of these rules.

Expected failure: `LostReadingTest.ClosingAParallelLineClearsAfterTheLossOfANegligibleReading`.
