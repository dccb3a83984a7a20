# A batch that starts with the base case was refused

**Found by** black-box testing.

**How it showed.** A batch that power-grid-model-io had saved as `[{}, {"line": ...}]` gave `data: missing`.

**Cause.** A file without the key `data` was recognized by the components of its first scenario alone.

**Fix.** The first scenario that is not empty decides. A batch of only empty scenarios is valid too.

**Test.** `test_batch_of_the_io_library_may_start_with_the_base_case` fails without the fix.
