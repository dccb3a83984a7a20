# The largest alarm state exceeded etcd's request limit

**Found by** a calculation; it was not seen on a cluster.

**Cause.** An element had grown from 4 to 9 bytes, with an unchanged limit of 120,000 per area. A negative feeder or element ID takes 10 bytes.

**Fix.** The limit is 100,000. A state of 0.1.0 or 0.2.0 with more keeps all its elements, without standard deviations and exposures until it is within the limit.

**Test.** `LargestStateFitsIntoAnEtcdRequest`. It sets the scalar fields by reflection, so it covers new ones.

**Cost.** Further elements are only counted. While an earlier release's state exceeds the limit, substitutes can clear its alarms, as in that release.
