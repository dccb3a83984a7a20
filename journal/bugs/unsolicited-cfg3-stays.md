# One CFG-3 made an unsolicited stream ignore CFG-2

Suspected during black-box testing. A stream that is configured for CFG-2 sent one CFG-3. Its scales then stayed in use, and after the next change of
the configuration the stream was withheld until the gateway restarted.

The rule that [CFG-2 never replaces CFG-3](cfg3-replaced.md) did not depend on the key `configuration`.

That key now decides for an unsolicited stream too. With 2, every CFG-2 applies, and a CFG-3 only if no CFG-2 with its change counts is
in use, so a device that sends only CFG-3 still works. Letting the last frame win, as 0.2.0 did, alternates the scales of a device that
sends both.

That rule broke other streams, and now holds only for an explicit 2: [bugs/unsolicited-scales-guessed.md](unsolicited-scales-guessed.md).

Test: `UnsolicitedStreamTest.NeverAlternatesBetweenScales`.
