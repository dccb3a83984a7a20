# The status was healthy after an activation had moved sensors to another stream

Found by black-box testing. After a stream was renamed, 1 of 7 readings remained, and `gridse status` exited with 0.

A gateway keeps the streams of its start, and did not compare them with the active model's.

A row whose sensor has another stream is not followed, and the status asks for the restart that the manual prescribes. Reporting refused frames
would not have covered a moved sensor, which its old stream may go on listing.

Test: `test_status_asks_for_a_restart_after_a_sensor_has_changed_its_stream`. Cost: one string per point.
