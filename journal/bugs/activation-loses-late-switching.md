# An activation lost a switching of an unidentified element

**Found by** reading the code (J4).

**How it showed.** A line whose match is ambiguous was opened between the activation's check of the states and its append. The new model had it closed, although both requests got 200.

**Cause.** Only the gateway compared the states of ambiguous pairs, at the start of the request.

**Fix.** The request lists the unidentified elements. If the log has a later change of one, the coordinator returns the request, as it does an outdated rollback. The gateway then compares the states again, and refuses.
Returning it for a change of any removed element would need no new field, but a tap changer in a removed substation could then delay a large activation for ever.

**Test.** `ActivationIsRefusedIfAnUnidentifiedLineIsOpenedAfterItsCheck`.

**Cost.** One field of the request. A coordinator keeps one version for each element that was switched.
