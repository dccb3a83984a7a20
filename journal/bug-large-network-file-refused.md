# Some topology versions of a network file above 256 MiB cannot be read: open

Recorded by the project as K35. Only the versions that snapshots use are planned. A gateway plans any other itself, and refuses that with 400 for such a file.
It also refuses to download the network, so the console and case exports do not work.

No fix was built. Without the limit, any viewer could make a gateway plan millions of buses, which takes a coordinator over a minute. A fix needs a planner that
loads only the requested areas, and a download in parts.

Expected to fail: `tests/system/cluster/test_large_network_file.py`, which pads a small file with whitespace.
