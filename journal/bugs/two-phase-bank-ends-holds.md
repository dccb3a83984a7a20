# Any switching ended the held powers behind a bank of two regulators (clients-7)

**Found by** an independent tester, who switched a capacitor at the substation.

**Cause.** A node counted as always energized only if each of the three phases reached it without the switched elements, also a phase that never reaches it.

**Fix.** It needs only the phases that reach it with those elements closed. The same search finds the nodes that depend on an unknown switch.

**Cost.** Up to four more linear searches per evaluation, in networks with such banks.

**Test.** `SwitchingGraphTest.LoadBehindTwoPolesNeedsNoThirdPhase`.
