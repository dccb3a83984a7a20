# `gridse add` accepted a directory of `gridse up`

Suspected during black-box testing. It registered the nodes and wrote them into the `cluster.toml` of `gridse up`, which runs every node of that file itself, and lays them out anew at `--workers` or `--base-port`.

It now refuses a directory without `machines` before it changes anything, as its help has always required. The fix costs nothing.

Test: `test_add_refuses_a_directory_of_up`.
