# An unknown feeder or area got 200 and "no findings"

Found by black-box testing. A mistyped feeder ID in `/findings` or `/weights` read as a feeder without faults, and `allow_absent` hid an unknown area.

Both routes only filtered their rows by the IDs. They now look the IDs up in the version's layout first, as estimates do. Findings of a feeder that switching
has removed stay readable. The plan loader's `allows_absent_ids` still covers areas, because the alarms need that after an activation; the API checks
the areas before it.

Test: `RouteLimitsTest.UnknownFeederOrAreaGets404`.
