# The upgrade listed hidden alarms as duplicates

**Found by** black-box testing.

**How it showed.** Under 0.2.0 an activation had reduced the number of areas. After the upgrade, 61 feeders had 92 active alarms, 30 of them unacknowledged.

**Cause.** 0.2.0 left the removed area's key, hid its alarms and raised them again. The [new list](alarms-keyed-by-area.md) reads all keys, and only pending alarms yielded to another area's.

**Fix.** The first evaluation of a removed area's key of an earlier release drops each alarm whose feeder or element is in an active alarm of a current area. That is the one which the operators have seen and acknowledged.
The dropped alarm is not listed as cleared, since nothing has recovered.

**Test.** `MovingAlarmsTest.ThatAnEarlierReleaseHidAndRaisedAgainStayHidden`.

**Cost.** The duplicates are listed until that evaluation, about three periods after the upgrade.
