# Opening one pole kept the held powers behind it

Found by reading the code when point maps became per phase. A switch with independent poles is three parallel lines. The search for what stayed energized knew no phases,
so the other two poles seemed to supply the loads of the opened one, and their powers stayed held.

The search now runs for each phase, without the elements in a cycle that lack it. Ignoring all such elements would have ended every hold behind a regulator bank at each switching.

Test: `SwitchingGraphTest.OpeningOnePoleOfASwitchAffectsTheLoadsBehindIt`.
