# `/readyz` was 200 while no snapshot could be published

Found by black-box testing. With full stores, both gateways were ready before each of six snapshots, and each was skipped with "no feeder had a usable result".
The same held for two failed manifest stores among five.

Readiness only required that a majority of the stores answers the clock's probe. It now also requires a writable majority of the manifests' stores, by the
`StoreMonitor` of bugs/two-stores-stop-publication.md, and a skip's reason names those stores. A snapshot whose version has no layout says so too.

A store reports the error of its last write. Readiness by that alone would deadlock: a source that waits for `/readyz` causes no write that could clear it.
So the monitor sends an empty write to each store with an error.

Test: `UnwritableStoresTest.ClusterIsNotReadyWithoutTheStoresOfTheManifests`.
