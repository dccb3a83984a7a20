# An old retained withdrawal ends a newer hold after a gap of all gateways (open)

- **Found by** black-box testing. 0.2.0 and d82f2e03 keep the value.
- **Symptom.** A meter retains a last will with a time, or an invalid sample that is 1 s late, and then sends an unretained value. After both gateways have lost the broker, that value is absent until the meter's next one.
- **Cause.** It is the cost of [accepting a fetched last will](fetched-last-will-ignored.md), whose loss was a wrong answer.
- **No fix is possible** from the messages: a client that sets its will once and fails again during the gap leaves the same retained bytes, and then the hold must end.
  A late invalid sample equals the will of a short connection.
- **Workaround.** Retain the valid values too.
- **Test.** `HoldScenarioTest.OldRetainedWithdrawalDoesNotEndAHoldAfterACommonOutage`, an expected failure for both messages.
