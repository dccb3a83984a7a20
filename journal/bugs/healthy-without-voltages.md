# The status was healthy while almost no bus had a voltage

A switching ended the holds of all voltmeters, so 96 of 97 buses were unobservable. Every node and source was healthy, and the status looked at nothing else.

Loading the estimate in the status request was rejected, because its cost grows with the network. The manifests do not tell unobservable from de-energized zones.
So each gateway counts its own areas' buses every 4 s, from shards that it usually has cached, and the status adds up the newest count of each area.

The limit is half of the energized buses. It affects `healthy` but not `nodes_healthy`, so it does not block a rolling restart. A count expires after 15 s, because a
cluster whose sources send nothing has no problem. `CoverageTest` removes all voltage readings. Its cost on a large network was not measured.
