# Which data a directory of `gridse up` may run on

Releases up to 0.2.0 wrote absolute paths into `cluster.toml`, so [a copy ran on the original's data](bugs/copied-directory.md). The fixes asked who had written a path, the old release or the operator.
They came to use a marker, `cluster.json` and the logs, and black-box tests broke them three times, last with [a marker that outlasted its file](bugs/marker-keeps-absolute-paths.md).

The question was wrong: a path that the operator wrote is copied too. A copy of a directory whose `data_directory`, or link `data`, led to another disk had always run on the original's data.

**Data has one owner, and no other directory runs on it.** The owner is the directory that the data's file `owner` names, or else the cluster directory that contains the data.
A start writes that file if its data is elsewhere. It has the path and the inode, so a rename keeps the ownership, and so does a backup that is restored to the same path.

| Option | Verdict |
|---|---|
| Refuse every path into another cluster directory | Refuses each copy of the 0.2.0 service's directory |
| Compare the two data directories | Reads all data, and equal data does not show which path the operator wants |
| **Refuse, unless the two `cluster.json` are equal** | Chosen. Every start rewrites that file, so neither directory has started since the copy, and their data is the same |

The file also names the original. A copy with the original's paths then uses its own data, and an original that was edited to name its unused copy becomes the owner of that data.

Cost: a copy with the absolute paths of 0.2.0 needs one edit if its original has started since, as does a moved one. The logs used to decide some of those cases. The error names the edit.

**Data without an owner is refused (0.4.0).** Data on another disk has no owner until a start writes one. 0.3.0 told a copy from its original by [creation times](bugs/copy-takes-unowned-data.md),
which failed for a copy into an older directory, and on file systems without them. An original and its copy have equal files, so no rule can tell them apart: the operator says so, with `gridse adopt`,
which the refusal prints. It is a command and no option of `up`, because an option would stay in a service's unit and be copied with it. An empty disk needs no adoption. Cost: one command after moving data to another disk,
or after a corrupt `owner` file.

Replaced tests: `test_copy_is_refused_before_the_first_start_on_another_disk` and the expected failure for an older directory became one test that demands the refusal for both ages.
`test_corrupt_owner_file_is_replaced` demanded the guess, and now demands the refusal. `LocalPathsTest` now fails if a directory runs on data without an owner.

Tests: `LocalPathsTest` runs random sequences of 40 copies, moves, edits and starts of both releases against a model of their history. Its 5,000 seeds found one bug of the new code,
a copy that ignored an `owner` naming it; 200 are kept. `test_data_on_another_disk_follows_a_move_but_not_a_copy` failed before.
