# A restart after an activation revived an ended hold

Found by black-box testing. A retained flow from before an opening was in every estimate, because the restarted gateway's frame was fuller.

The gateway replayed the whole log on the states of the active model's file. A change to a state that this file already had was no change.

It now loads the model that was active one `hold_s` ago, with the states of that activation, and follows the changes and activations from there
in order. It holds nothing until it has reached the head of the log, or once the log has been unreadable for 5 s. Suspending at the first failed read
would drop all held values during an etcd election. Ending every hold from before the last activation was simpler, but the documented restarts
after an activation would then remove all slow meters.

Tests: `test_restart_after_an_activation_revives_no_ended_hold` and `CollectorTest.NoValueIsHeldWhileChangesMayBeMissing`. No test cuts a
single gateway off from etcd.

Cost: a starting gateway parses each model of the last `hold_s`. It evaluates a page of the log as one change, which ends more holds than a running
gateway does, and replaces three searches per switched snapshot with two per page. Changes that follow an activation wait for its model to load.
In one run, pausing each etcd member for 6 s cost no held value. After all three had been paused for 12 s, the first estimate had none.
