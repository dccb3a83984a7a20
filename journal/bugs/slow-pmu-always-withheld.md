# A slow PMU behind a concentrator never delivered

Found by black-box testing; a regression from 0.2.0. The PMU had a valid block every 6 s, and filler blocks between them.

Each block followed more than `timeout_ms` without a valid one, so it was withheld until the configuration had been read again. The answer came, but
the block had been discarded.

The session now keeps a PMU's last withheld block until the next snapshot's frame, and delivers it if the configuration is unchanged. An unsolicited stream
cannot be asked. There, filler blocks keep a PMU verified for up to a minute, unless its last two valid blocks were within `timeout_ms`. A device sets the
change bit for a minute, so one of the blocks must show it.

Option: a limit of one minute for every PMU is simpler, but trusts a fast PMU that reboots with other scales and no bit, and fails for longer intervals.

Test: the three of `SlowPmuTest`. Cost: one configuration request per block of a slow PMU. In an unsolicited stream, a slow PMU that changes without
the bit is misread until the next configuration frame, and one with an interval of a minute or more needs a larger `timeout_ms`.

The unit tests of the fix fail with its lines reverted.
