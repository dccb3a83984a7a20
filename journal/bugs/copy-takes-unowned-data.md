# A copy that started first took the original's data on another disk (fixed in part)

Found during work on the [rule of ownership](../data-directory-ownership.md). Data outside its directory has no file `owner` until 0.3.0 first starts on it there.
A copy that started before the original ran on that data, and could expire it. The contents of the two directories are equal.

| Option | Verdict |
|---|---|
| Refuse all data without an owner | Complete, but stops every such service at its upgrade, and after every move of its data |
| Compare the directory's age with the data's last write | Accepts the copy once the original has run again on 0.2.0 |
| **Refuse a directory that is younger than a node's first files** | Chosen |

The original created those files, or they were copied from it later, so it is older. A copy of a directory that already named the data is younger, and no program can set a birth time.
The comparison can only refuse a start, and the error names the remedy.

Cost: an original that was itself restored or moved to another file system needs the file `owner` once.

What remains: a copy into a directory that is older than the data, and file systems without birth times.

Tests: `test_copy_is_refused_before_the_first_start_on_another_disk`, which was an expected failure. Expected to fail: `test_copy_into_an_older_directory_is_refused_before_the_first_start`.
