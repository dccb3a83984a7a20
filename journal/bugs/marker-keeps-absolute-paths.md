# After a return to 0.2.0, a copy ran on the original's data

Found by black-box testing. The upgrade was rolled back by unpacking the saved files over the directory, and then repeated. A copy's `--retention` afterwards expired 6 of 6 estimates of the original.
One start of 0.2.0 with an option has the same effect, although that cluster does not become healthy.

Both bring back the absolute paths, while [`paths_checked`](edit-before-copy.md) remains. `restore_relative_paths` then takes them for the operator's, in the original and in every copy.

A first fix made the paths of a directory's own data relative at every start, which missed a copy from before that start. [One rule of ownership](../data-directory-ownership.md) has replaced the marker.

Test: `test_copy_uses_its_own_data_after_a_rollback_and_a_second_upgrade`, which failed before.
