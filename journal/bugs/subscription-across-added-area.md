# A subscription to one area could not pass an estimate that lacked the area

Found by black-box testing; 0.2.0 has it too. An activation merged two areas, and a rollback restored them. `/v1/events?values=true&area=1` ended with a 404 comment at
the first estimate of the merged model, on every attempt to resume. [The fix for exports](export-across-added-area.md) had missed the event stream, which implied
`allow_absent` only for feeders and zones.

It now implies it for areas too. The stream still ends if neither the estimate nor the active model has the area, so a mistyped one is reported.

Test: `AddedAreaTest.SubscriptionPassesAnEstimateFromBeforeTheArea`, which fails without the fix.
