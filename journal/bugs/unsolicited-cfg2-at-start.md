# An unsolicited stream was read with CFG-2 until its CFG-3 came

Suspected during black-box testing. With `configuration = 3`, a gateway that started just before a CFG-2 used it, and so lacked the scales of CFG-3
until that frame arrived.

Only a device that takes requests was given time to send the preferred frame.

An unsolicited stream now falls back at its second CFG-2, and the fallback is counted. Never falling back would stop the streams that
0.2.0 read with this setting although they send only CFG-2.

Test: `SessionTest.UnsolicitedStreamWaitsForThePreferredConfiguration3UntilItsSecondConfiguration2`. Cost: such a stream starts one
configuration interval later.
