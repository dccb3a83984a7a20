# `gridse up` undid an edit of `data_directory`

Found by black-box testing, as a variant of [an earlier bug](unmounted-data-disk.md). The whole directory was copied to a new disk, and the old directory's `cluster.toml` was edited to name the
copy's data. The next start made those paths relative and kept writing to the old disk.

The old directory was taken for [a copy with the absolute paths of 0.2.0](copied-directory.md). But such a copy inherits its paths, so the directory that they name must have had them too.
`gridse up` now checks that. When it makes paths relative, it logs a warning and keeps the former one in `former_data_directory`, for the copies that start later.

That missed [an edit before the copy](edit-before-copy.md) and [an edited original](copy-after-edited-original.md), and has been replaced.

Tests: `test_paths_that_were_edited_to_name_a_copy_are_kept`. `test_copy_uses_its_own_data_after_the_original_was_upgraded` guards the earlier fix.
