# A configuration change in test mode was never read

Found by black-box testing. 1.000 pu was measured as 1.081 pu until the connection ended.

Blocks with a data error hid both edges of the change bit.

A PMU is withheld if the bit differed in test mode, or if it had no valid block for longer than `timeout_ms`. The standard keeps
the bit for a minute. Reading the configuration after every bad block would cost an unsolicited stream a minute of data per filler
block.

Test: `SessionTest.ChangeInTestModeIsReadAfterwards` and `ConfigurationIsReadAgainAfterLongDataErrors`. Cost: none.
