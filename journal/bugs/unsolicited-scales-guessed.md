# An unsolicited stream with both configuration types was read with the wrong scales

Found by black-box testing, three ways. (1) A gateway that started before a CFG-3 multiplied its scales with a ratio meant for CFG-2.
(2) A stream that sends CFG-3 right after CFG-2, which 0.2.0 read correctly, was 100 times too small. (3) One CFG-2
did the same to a stream of CFG-3, and stopped it after its next gap.

The [earlier fix](unsolicited-cfg3-stays.md) took a missing `configuration` for a choice of CFG-2, and yet used a first CFG-3 at once.

Without the key, every frame applies again, as in 0.2.0. The session also tracks the type for which a working point map must be written:
the later of two that are sent together, CFG-3 if two arrive and no CFG-2, else CFG-2. While the other type is in use, the channels that only
CFG-3 scales are invalid, with an error that names the key. So a channel has the value that 0.2.0 gave it, or none. An explicit key decides.

The rule for frames that are sent together was [deleted later](unsolicited-type-from-timing.md).

Options: withholding the whole stream also stops phasors and breakers that both types describe alike. Requiring the key of every stream with
both types is simpler, but stops working installations. Waiting for a second frame of every stream delays the common one with only CFG-2.

Test: the four of `UnsolicitedStreamTest`. Cost: without `configuration = 3`, a stream with only CFG-3 delivers its scaled channels one
configuration interval later. A stream with `configuration = 2` whose map relies on a CFG-3 after each CFG-2 must drop that key.
