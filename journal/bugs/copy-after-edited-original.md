# A copy ran on the original's data after the original's paths were edited

Found by black-box testing, and caused by [an earlier fix](edited-data-directory-ignored.md). The absolute paths of 0.2.0 were made relative by hand in the original.
Its copy then kept them, and its `--retention` expired 12 of 12 estimates of the original.

That fix asked the original whether it had ever had those paths, which an edit erases. The evidence now comes from the starting directory itself; see [the other half](edit-before-copy.md).

Cost: a directory that has run under 0.2.0 on the data of another directory of its cluster is refused, also if that was intended. The error names the step for each intention.

Test: `test_copy_uses_its_own_data_after_the_original_was_edited`.

[One rule of ownership](../data-directory-ownership.md) has since replaced this evidence.
