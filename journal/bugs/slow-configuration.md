# A device that needed 1.6 s per configuration never delivered

Found by black-box testing. The gateways reconnected for ever.

The start command waited behind four repeated requests, and their answers did not reset the timeout.

Each answer to a request now does. The repetitions remain, because some devices ignore a request.

Test: `SessionTest.WaitsForASlowDeviceToAnswerEachRequest`. Cost: none.
