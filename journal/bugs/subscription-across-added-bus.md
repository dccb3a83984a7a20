# A subscription could not pass an estimate from before one of its buses was added

**Found by** black-box testing. `subscribe(after=ID, bus=[old, added])` and `gridse watch --after` got 404 at the first estimate before the activation, on every attempt.

**Cause.** `allow_absent=true` exempts buses, so that a mistyped one is an error. Only [the export](export-of-absent-bus.md) told those from added ones.

**Fix.** In the gateway, for every client, and [as for areas](subscription-across-added-area.md): a bus may be absent from an estimate if the active model has every listed one.

**Cost.** A read of an absent bus also asks etcd for the active model.

**Test.** `ModelsTest.SubscriptionPassesAnEstimateFromBeforeAnAddedBus`.
