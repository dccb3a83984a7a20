# The data path

## Profile

The preset under field conditions at a period of 2 s, with a switch in every snapshot and 16 frames per request, on four cores of a busy machine
that the replayer shared. One run each at `0b02672d`, of 19 and 14 snapshots. Both saturated the cores: 80,000 buses had 18 of 20 hits.

| CPU ms per snapshot and 40,000 buses | 40,000, `gridse up` | 80,000, TLS |
|---|---|---|
| Gateways: the alarms' examinations, with their allocations | about 2,100 | about 1,850 |
| Gateways: frames, slices and responses | about 150 | about 100 |
| Workers: the estimator, which takes 350 offline | 727 | 832 |
| Workers: the allocator and page faults | 105 | 96 |
| Workers: copies, protobuf, hashing and sockets | 92 | 77 |
| Stores | 169 | 70 |
| Coordinators | 129 | 45 |
| etcd and its supervisors | 316 | 160 |
| Replayer | 184 | 150 |
| **Bytes: factors; shard copies, MB** | 3.0; 1.6 | 1.0; 1.5 |
| **Without repeated passes** | 1.1; 1.1 | 0.6; 1.1 |

So the order is: the examinations ([alarms.md](alarms.md)), the [repeated passes](twins-or-hedging.md), the allocator, the replayer, and only then the codecs.
Decoding a frame, its digest and its slices take about 14 ms per gateway, and coding a shard 7 ms at each end.
