# The first estimates after an upgrade used the old plans

Found by black-box testing. Sources kept sending during the upgrade. The first estimate had 0.9843 ± 0.0017 pu for 0.8885, and
no suspect zone. At 40,000 buses on four cores, eight estimates preceded the activation.

[Compiling the model again](upgrade-keeps-old-plans.md) held back only the readiness. The committer published regardless.

A snapshot whose topology record names another compiler is now skipped, with that reason. The record decides, and not the flag behind the readiness,
which a coordinator that starts between the activation and its first snapshot never sets. Such a skip is no sign of overload.

Cost: no estimates until the activation, which took 19 s in the reproduction. A model that the cluster cannot compile, such as a file above 256 MiB,
still runs on its old plans until an operator activates it, as the changelog says. Skipping there would turn every such upgrade into an outage.

Test: `UnwritableStoresTest.NoEstimateUsesThePlansOfAnEarlierRelease`.
