# `gridse up` undid an edit of `data_directory` that preceded the copy

Left open by [an earlier fix](edited-data-directory-ignored.md). If the file was edited first and the directory copied afterwards, both files equalled those of an original of 0.2.0 and its copy.

But every release lists the data directories of its last run in `cluster.json`. Paths that 0.2.0 wrote name the same directory, and edited ones do not. After its first start, 0.3.0 writes `paths_checked`,
and never changes the paths of that directory again. This replaces `former_data_directory`.

Cost: an edit that precedes the first start of 0.3.0 is recognized only if `cluster.json` still exists.

Test: `test_paths_that_were_edited_before_the_copy_are_kept`.

[One rule of ownership](../data-directory-ownership.md) has since replaced this evidence.
