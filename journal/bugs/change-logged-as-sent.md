# The log held nulls, booleans and -128

**Found by** black-box testing.

**How it showed.** `"transformer": null` in an accepted change broke every console, and `from_status: -128` showed an open transformer as closed.

**Cause.** The parser accepts all that power-grid-model writes, but the log stored the text as sent. Every reader of the log had to repeat the parser's rules.

**Fix.** The gateway passes an update through the same parser, and logs what that writes. Elements keep their order, so a clean request has the bytes that it
had before. An invalid update is forwarded unchanged, and is refused with the same message as before.

Normalizing in the coordinator was rejected: the comparison with a repeated request needs the same form, and runs before the validation.
A request also carries its original text if that differs, so a change that 0.2.0 logged as sent is recognized after the upgrade, with its stored bytes.

**Tests.** `ChangeRequestsTest.UpdateIsLoggedInNormalForm` and `ChangeThatWasLoggedAsSentKeepsItsResponse`. The second passes without the fix, and guards the upgrade.

**Cost.** The gateway parses an update twice more. Not measured.
