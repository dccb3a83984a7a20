# An old last will suspends a stalled gateway's hold (open)

- **Found by** black-box testing. d82f2e03 keeps the value.
- **Symptom.** An unretained value that is newer than the retained last will is absent while one gateway is stalled and the other has restarted. It returns when the stall ends.
- **Cause.** It is the cost of [withholding a value until the other gateway's fetch is explained](stalled-gateway-ignores-fetch.md). The will may be new and waiting in the stalled link.
- **No fix is possible** from the messages: a will that is repeated during the stall has the same bytes, and holding the value would then be a wrong answer.
- **Workaround.** Retain the valid values too.
- **Test.** `HoldScenarioTest.OldLastWillDoesNotSuspendAStalledGatewaysHoldWhenTheOtherRestarts`, an expected failure for a will with and without a time. It requires the value's return.
