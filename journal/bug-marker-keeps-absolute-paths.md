# Open: after a return to 0.2.0, a copy runs on the original's data

Found by a tester, operator8-4. The upgrade was rolled back by unpacking the saved files over the directory, and then repeated. A copy's `--retention` afterwards expired 6 of 6 estimates of the original.
One start of 0.2.0 with an option has the same effect, although that cluster does not become healthy.

Both bring back the absolute paths, while [`paths_checked`](bug-edit-before-copy.md) remains. `restore_relative_paths` then takes them for the operator's, in the original and in every copy.

Test, expected to fail: `test_copy_uses_its_own_data_after_a_rollback_and_a_second_upgrade`.

Fixed in part: paths that name the directory's own data become relative at every start, whatever the marker says. A copy that is made before that start
looks exactly like an operator's edit, and remains the expected failure.
