# The timing of two configuration frames selected an unsolicited stream's scales

Found by black-box testing. (1) One CFG-3 shortly after a CFG-2 invalidated the scaled channels until a restart. (2) A lost CFG-2, a cached
SOC or an interval of 1.7 s gave 90 MW instead of 0.9, in the first case despite `configuration = 2`.

The [previous rule](unsolicited-scales-guessed.md) assumed that the point map is for the later of two frames that are sent together, and kept that
choice until the next pair.

That rule is deleted. An explicit key always decides, also 3 after two CFG-2. Without it, a session selects a type once: CFG-3 if it starts with two, else
CFG-2. It uses CFG-3's scales only while the last two frames are CFG-3. Measuring pairs by arrival would still mistake a coincidence for one.
Invalidating for good once both types have arrived is simpler, but is case 1 itself.

Test: `UnsolicitedStreamTest`. Cost: a stream that sends CFG-3 after each CFG-2 needs the key, and one whose key names a type that it never sends
must drop it. Until then the affected channels are invalid, with an error that names the key.

Open: without the key, a stream with both types whose first CFG-2 is lost starts like one with only CFG-3, which 0.2.0 reads.
`DISABLED_LostFirstConfiguration2DoesNotSelectConfiguration3` shows it.
Conversely, a device that sends a single CFG-3 needs `configuration = 3` (`DISABLED_OnlyConfiguration3IsUsedAtOnce`). Using that frame at once
is [an earlier bug](unsolicited-scales-guessed.md), a wrong value. The frames do not tell these streams apart, so no rule passes both tests.
