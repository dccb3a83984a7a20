# From 92,000 groups, etcd refused the placement

Found by an independent tester (assumptions-2), with 96,000 separately supplied grids. The placement is one value with 17 bytes per group, and etcd refuses a request above 1.5 MiB.

**Fix.** Above 32,768 groups, those with consecutive IDs form bundles, and the placement lists only the first of each. An unlisted feeder runs on the workers of the listed one before it.
A hash of the ID decides where a bundle starts, so a switch that adds or removes a feeder moves no other. That also bounds the notice to every gateway, and the balancer's time.

Several keys would need several transactions and a generation, and a blob would need renewals. Both would still grow with the network at every gateway.

The tester's script then timed out for another reason: `LayoutWriter` searched all groups of an area for each substation. With an index, the first placement of 96,000 islands takes 11 s instead of over 150 on a busy machine.

**Tests.** `FeederBundlesTest`. **Cost.** Above the limit, the status lists only a bundle's first feeder, whose measured cost factor stands for all. The format is unchanged.
