# Some topology versions of a network file above 256 MiB cannot be read: open

Recorded by the project as K35. Only the versions that snapshots use are planned. A gateway plans any other itself, and refuses that with 400 for such a file.
It also refuses to download the network, so the console and case exports do not work.

No fix was built. Without the limit, any viewer could make a gateway plan millions of buses, which takes a coordinator over a minute. A fix needs a planner that
loads only the requested areas, and a download in parts.

Expected to fail: `tests/system/cluster/test_large_network_file.py`, which pads a small file with whitespace.

These smaller changes were considered, and none was built:

| Option | Why not |
|---|---|
| Refuse such a file at its activation | Networks of millions of buses are estimated correctly, and would no longer run |
| Replace the limit with the routes' memory check | It does not bound the time. One read would hold a small gateway's only bulk thread, which activations also need |
| Judge the size of the compiled model instead of the file's | It passes the test, but helps only files that are mostly whitespace |
