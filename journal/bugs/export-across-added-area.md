# An export or a watch of one area failed before the activation that added it

Found by black-box testing; a regression of [the 404 for unknown areas](unknown-filter-gets-200.md). `allow_absent` had stopped covering areas altogether, so no
client could pass an estimate from before its area existed.

It now covers the areas of the active model. A mistyped area still gets 404, and so does one that an activation has removed, from then on.

Test: `AddedAreaTest.AllowAbsentPassesAnEstimateFromBeforeTheArea`.
