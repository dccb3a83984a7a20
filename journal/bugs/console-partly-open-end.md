# The console did not show which end of a branch was open

Found in a review of the console. A branch with one open end read "Partly open", so an operator could not tell which breaker to check.
The state and the list of changes now name the bus at each open end.

Test: `test_partly_open_branch_names_its_open_end` in `tests/system/console/test_switch_states.py`.
