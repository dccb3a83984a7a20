# Four small faults of the console

Found by black-box testing.

## Symptom

A de-energized bus had 0 V with a sigma and an angle. A file's tap of 7 in a range of -2 to 2 read "Tap 7". `/?x` gave 400. A token above 16 kB left
a page without the form.

## Cause

The card printed the columns whatever the status. The console did not clamp as the estimator does. The page's route checked its query like the API's.
Only 401 and 403 ended a sign-in, and 431 was repeated for ever.

## Fix

The card shows no value without a voltage, the tap is clamped, the console's files ignore a query, and any refusal of the first session request
returns to the form. A sign-in that keeps failing has a button to sign out.

## Test

`test_deenergized_bus_has_no_values` and `test_tap_outside_its_range_is_shown_clamped` in `tests/system/console/test_switch_states.py`;
`test_page_ignores_a_query` and `test_oversized_token_leaves_the_form` in `tests/system/console/test_token_safety.py`.
