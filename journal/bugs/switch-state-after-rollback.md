# A state that a rollback reset was never applied again

Found by black-box testing. A rollback restored a line with the file's state, although its breaker had reported `open`.

The logged value was reset, but not its time, which was that of the report itself.

A state that comes from a model file now loses against any report. The change is effective from the activation, and its ID names
that version, or it would be taken for the first request.

Test: `test_points_follow_an_activation_and_a_rollback` and `SwitchReconcilerTest.RequestsAStateAgainAfterAnActivationResetsIt`.
Cost: none.
