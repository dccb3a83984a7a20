# `gridse replay` refused the active model

**Found by** an independent tester (workflow-14). After a line was switched and then removed by an activation, the replay of the new model ended with exit code 2, for good.

**Cause.** It read the log from the start, and failed at the first change that did not fit, before it had seen the activation.

**Fix.** That error waits for the end of the log, and an activation voids it.

**Test.** `test_replayer_accepts_a_model_without_a_line_that_was_switched_before`. It costs nothing.
