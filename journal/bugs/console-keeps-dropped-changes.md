# An open console kept the changes that a recovery had dropped

Suspected from the code. After `continue-without --accept-loss`, a new console loads. But one that was open kept showing the dropped switch states, and ignored the new changes with their version numbers.

It only ever appended to its copy of the log. It now loads the model and the log again when the newest version is below one that it had before the request.
The new log may already be longer, so after a failed request it also compares the `request_id` of its last change.

Test: `test_open_console_forgets_a_change_that_a_recovery_has_dropped`. The fix costs nothing.
