# An activation replaced the console with the browser's error page

Found by black-box testing.

## Symptom

That happened if the gateway in the address bar was down.

## Cause

A new model was loaded by reloading the page.

## Fix

The model is replaced in the running page, in one step with everything that indexes its buses. Navigating to another gateway was rejected, because it
puts the token into an address again. Waiting for the page's gateway would leave the desk without a picture during a tolerated failure. A dialog now
outlives an activation, so it refuses to confirm a change of the earlier model. The existing test waited for the page's load event, and now waits for
the new model's version.

## Test

`tests/system/console/test_switch_states.py`, `test_activation_needs_no_page_gateway_and_disables_an_open_dialog`.
