# CFG-2 replaced CFG-3, and its scales were lost

Found by black-box testing. After a device was paused for 8 s, 900 kW was measured as 9 kW.

The client fell back to CFG-2 after 1 s. The device answered all requests in order, and the last answer won.

With `configuration = 3`, a device that has sent CFG-3 is never read with CFG-2, also after a reconnect; a CFG-2 with another change count only withholds
the stream. That alone would miss lost requests at a gateway's start, so CFG-3 is requested twice more once the device answers. A
real fallback is counted and named.

Test: `SessionTest.LateConfiguration2DoesNotReplaceConfiguration3` and `RequestsConfiguration3AgainOnceTheDeviceAnswers`. Cost: a
real fallback takes 2 s instead of 1 s.
