# Two failed stores of many stopped all switching, and one filled etcd with hints

Recorded by the project as K45; a black-box test found the stop. Results, manifests and switched plans avoided failed stores, but archives, checkpoints,
updates above 4 kB, calibrations and models still named their usual three.

- With one of them down, each became a hint, so etcd grew although a spare store was idle.
- With two down, the write never had a majority. A large update then held the topology writer for 30 s at a time, so every change got 503, as did activations.

All of them now use `select_writable_stores`. A gateway has no store monitor, so it probes the stores once before it compiles a model. That costs an activation
one second while a store is down, in clusters of more than three stores.

With three stores, hints still grow while one is down. No rule can bound them: the copy must go somewhere, so a limit would either refuse switching or
acknowledge changes on two disks, which [has lost them before](../hinted-handoff.md). Files beside etcd would grow as much, and would not reach a returning member before it votes.

Tests: `FailedStoresTest.SpareStoreTakesThePlaceOfHints` and `TwoFailedStoresOfSevenStopNoChange`. Expected to fail: `HintsStopGrowingWhileAStoreIsDown`.
