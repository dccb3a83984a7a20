# A second configuration change was not read while the change bit was set

Found by reading the code. Only the bit's edges caused a request, so the old scale could stay for the rest of its minute.

The request is now repeated every `timeout_ms` while the bit is set. Withholding the PMU for the whole minute would be exact, but would
lose it at every change, and for good if its bit sticks.

Test: `SessionTest.RepeatsTheRequestWhileTheChangeBitIsSet`. Cost: none, but such a change can still go unnoticed for `timeout_ms`.
