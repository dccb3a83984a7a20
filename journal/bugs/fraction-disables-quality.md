# One fraction disables the quality code `q` across rolling restarts (open)

- **Found by** reading the code, and reproduced on a cluster.
- **Symptom.** With `good_values` of 192, a meter sends a `q` of 0.5 once. Its value with a `q` of 0 is then used, also after each gateway has restarted in turn.
- **Cause.** A `q` that has had a fraction [counts as a reactive power](upgrade-invalidates-payloads.md), and the gateways [copy that fact](restart-forgets-fraction.md). Before that copy, a restart cleared it.
- **Not attempted.** A reactive power of 0.5, 192 and 0 gives the same messages, and must not invalidate the value. Only refusing numeric `good_values` without a `quality_key` would separate them, which stops existing maps.
- **Workaround.** Set `quality_key` to `q`.
- **Test.** `test_bad_quality_after_a_fraction_and_a_rolling_restart_ends_a_hold`, an expected failure. Its case with `quality_key` passes.
