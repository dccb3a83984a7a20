# A console test sometimes opened a line that later tests needed closed

**Found by** a run of all system tests. Two tests of `test_switch_states.py` waited in vain for the button "Set open".

**Cause.** An earlier test held a change in `page.route` for 300 ms, which is also the console's hedge delay. It answered only the first request. If the route was removed
before the browser had cancelled the hedge, the hedge reached the other gateway and opened the line. That happened in 2 of 80 runs with 225 to 345 ms. The console is correct:
gateways give one answer per request ID, and only the test's refusal contradicted that.

A first guess was the load. With three clusters and browsers on one core the button was absent too, in 2 of 9 runs, but because etcd had no leader. The failed run's logs showed no such outage,
and one more topology version than expected.

**Fix.** The test replaces `fetch` for every POST, so no request leaves the page: 0 of 80.

**Test.** `test_escape_does_not_close_the_dialog_of_a_pending_change`.

**Second reading.** As strict: the keys and expectations are unchanged. It fails if the dialog closes while its change is pending.
