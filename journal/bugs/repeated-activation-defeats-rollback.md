# A rollback kept a model that had been activated twice

**Found by** black-box testing.

**How it showed.** An interrupted `gridse model activate` was repeated, and both were logged. `gridse model rollback` then exited with 0 and kept the bad model.

**Cause.** The command and the Python client took the second newest activation as the previous model.

**Fix.** They take the newest one with another digest. Remembering the activation's `request_id` would not cover a repetition from another machine.

**Test.** `test_rollback_undoes_an_activation_that_was_repeated` in `test_client_failures.py`.

**Cost.** None.
