# A copied data directory used and expired the original's data

Found by black-box testing. After one `gridse up --retention ...`, a copy of the directory wrote into the original, and a short
retention in the copy expired the original's estimates. The service unit passes that option at every start.

Resuming loaded `cluster.toml` with the function that resolves paths, and saved the result. It now keeps them as they are.

Files with absolute paths already exist, and an operator may also have written one on purpose. `gridse up` tells the cases apart:

| Evidence | Action |
|---|---|
| The paths are not `X/data` and `X/data/network.json`, the directory has no `data`, or X has data but is no cluster directory | The operator's own paths; kept |
| X is this directory, its data is gone ([now refused](unmounted-data-disk.md)), or it has another `cluster_id` (missed at first) | Made relative |
| X is another cluster directory, and this one's logs are prefixes of its logs | A copy that has not run; made relative |
| The same, but the logs have diverged | Refused, with both ways to go on |

In the last case the copy's newest estimates are in the original. Using its own data would silently drop them, and using the
original's is the bug. Modification times were the first idea for telling the last two apart, but `cp -r` resets them.

Tests: `tests/system/cluster/test_directory_copy.py`. The fix costs nothing.

[One rule of ownership](../data-directory-ownership.md) has since replaced this evidence.
