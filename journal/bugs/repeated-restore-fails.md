# A restore that had succeeded failed when it was repeated

Suspected during black-box testing, and reproduced by running the command twice. An operator whose command was killed just behind its last request
was told to create a new cluster.

The last request is idempotent, but the uploads before it get 409 once the cluster has a log. After that 409 the command now goes on to
the last request, which succeeds only if the log came from this checkpoint. It cannot write anything, since a log exists.

Test: `test_restore_can_be_repeated_after_it_has_succeeded`. No cost.
