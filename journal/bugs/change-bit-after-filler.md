# A configuration change was missed after filler blocks

Found by black-box testing. A PMU that had been offline since the connection began returned with another scale and the
change bit. Its voltage was 5% off.

The first bit seen was no edge.

The bit now starts as clear.

Test: `SessionTest.ChangeBitAfterFillerBlocksIsAnEdge`. Cost: one more configuration if a connection begins while the bit is set.
